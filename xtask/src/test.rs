//! The one test command. To add a check, write a function and list it in [`STEPS`].

use std::time::Instant;

use crate::command::{Outcome, PLANTED_BUGS, cargo, command, output, run};

type Step = (&'static str, fn() -> Outcome);

/// Quickest first, so that a slip is reported early.
const STEPS: &[Step] = &[
    ("format", format),
    ("cycles", || crate::cycles::check(&[])),
    ("no-planted-bugs", product_has_no_planted_bugs),
    ("lints", lints),
    ("tests", tests),
    ("prometheus", crate::prometheus::check),
    ("documents", crate::documents::check),
    ("acceptance", acceptance),
    // After `acceptance`, which installs the Python that this needs.
    ("dependencies", crate::dependencies::check),
    ("black-box", black_box),
    ("reproductions", reproductions),
];

/// Runs the named steps, or all of them if none is named, and stops at the first that fails.
pub fn run_steps(names: &[String]) -> Outcome {
    let known: Vec<&str> = STEPS.iter().map(|&(name, _)| name).collect();
    if let Some(name) = names.iter().find(|name| !known.contains(&name.as_str())) {
        return Err(format!("there is no step `{name}`; choose from {}", known.join(", ")));
    }
    for (name, step) in STEPS {
        if names.is_empty() || names.iter().any(|wanted| wanted == name) {
            let started = Instant::now();
            step().map_err(|why| format!("{why}\nrepeat it with `cargo xtask test {name}`"))?;
            eprintln!("== {name}: ok in {:.1?}", started.elapsed());
        }
    }
    Ok(())
}

fn format() -> Outcome {
    run(&mut cargo(&["fmt", "--all", "--check"]))
}

/// Cargo unifies features, so one careless line in any manifest could put them in the product.
fn product_has_no_planted_bugs() -> Outcome {
    let features = output(&mut cargo(&["tree", "--edges=normal,build", "--format={p} {f}"]))?;
    match features.lines().find(|line| line.contains("planted-bugs")) {
        Some(line) => Err(format!("`cargo build` would compile planted bugs into: {line}")),
        None => Ok(()),
    }
}

fn lints() -> Outcome {
    run(&mut cargo(&["clippy", "--workspace", "--all-targets", PLANTED_BUGS, "--", "-Dwarnings"]))?;
    // No other step sees the product as it ships, without the features that the tests turn on.
    run(&mut cargo(&["clippy", "--", "-Dwarnings"]))
}

fn tests() -> Outcome {
    run(&mut cargo(&["test", "--workspace", "--no-fail-fast", PLANTED_BUGS]))
}

/// The Python client, the Kafka connector and the console, each against the real thing.
fn acceptance() -> Outcome {
    run_script("acceptance/run")
}

/// Real processes under faults, judged by a checker that shares no code with them.
fn black_box() -> Outcome {
    run_script("checker/test")
}

/// The known bugs still show, and those that only real processes can show stay fixed.
fn reproductions() -> Outcome {
    run(&mut command("python3", &["reproductions/run"]))
}

fn run_script(path: &str) -> Outcome {
    let program = format!("{}/tidewater", crate::programs::build()?);
    run(command("bash", &[path]).env("TIDEWATER_PROGRAM", program))
}
