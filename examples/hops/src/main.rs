fn main() -> std::process::ExitCode {
    tidewater::main(hops::job())
}
