fn main() -> std::process::ExitCode {
    tidewater::main(cycles::job())
}
