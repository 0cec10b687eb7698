//! Checks the metrics and the alert rules with Prometheus's own `promtool`.

use std::fs;
use std::path::Path;

use crate::command::{Outcome, PLANTED_BUGS, cargo, command, output, run};

pub fn check() -> Outcome {
    let promtool = promtool()?;
    run(&mut command(&promtool, &["check", "config", "--syntax-only", "deploy/prometheus.yml"]))?;
    run(&mut command(&promtool, &["test", "rules", "deploy/alerts.test.yml"]))?;
    // The same packages and features as the other tests, so that nothing is built again.
    let test = ["test", "--workspace", PLANTED_BUGS, "--test=operations", "promtool"];
    run(cargo(&test).args(["--", "--ignored"]).env("PROMTOOL", promtool))
}

/// The one on the `PATH`, or else Debian's, unpacked under `target/` without being installed.
fn promtool() -> Outcome<String> {
    if output(&mut command("promtool", &["--version"])).is_ok() {
        return Ok("promtool".into());
    }
    let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join("../target/prometheus");
    let promtool = dir.join("usr/bin/promtool");
    if !promtool.exists() {
        fs::create_dir_all(dir.join("lists/partial")).map_err(|error| error.to_string())?;
        // Lists of its own let apt run without root. Later releases have a package for promtool.
        let script = r#"apt="apt-get -qq -o Dir::State::Lists=$PWD/lists -o Dir::Cache=$PWD"
            $apt update; $apt download promtool 2>/dev/null || $apt download prometheus
            dpkg-deb --extract ./*.deb . && rm -r lists ./*.deb"#;
        run(command("sh", &["-c", script]).current_dir(&dir))
            .map_err(|_| "cannot fetch promtool; install Prometheus, which includes it")?;
    }
    Ok(promtool.display().to_string())
}
