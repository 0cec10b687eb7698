//! For the acceptance tests only: has unpacked data folders count as the ones that their nodes left.

fn main() -> anyhow::Result<()> {
    std::env::args_os()
        .skip(1)
        .try_for_each(|it| tidewater_server::pass_off_as_original(it.as_ref()))
}
