//! The one test command. To add a check, write a function and list it in [`STAGES`].

use std::fs::File;
use std::io;
use std::path::Path;
use std::process::Command;
use std::time::Instant;

use crate::command::{Outcome, PLANTED_BUGS, cargo, command, cores, output, run};
use crate::programs;

type Step = (&'static str, fn() -> Outcome);

/// A stage's steps need nothing of each other. All compiling is in the first stage, so that it does
/// not take the cores from tests that have deadlines. The last has only light loads, since it times
/// recoveries and upgrades, and the reproductions' loads make every sync slow.
const STAGES: [&[Step]; 3] = [
    &[
        ("format", format),
        ("cycles", || crate::cycles::check(&[])),
        ("no-planted-bugs", product_has_no_planted_bugs),
        ("lints", lints),
        ("python", crate::python::check),
        ("nextest", || crate::nextest::install().map(drop)),
        ("build-tests", programs::build_tests),
        ("build-release", programs::build_release),
        ("build-last-release", programs::build_last_release),
    ],
    &[
        ("core-tests", crate::nextest::core_tests),
        ("tests", crate::nextest::other_tests),
        ("released-sizes", crate::nextest::released_sizes),
        ("doctests", doctests),
        ("prometheus", crate::prometheus::check),
        ("acceptance", acceptance),
        ("dependencies", crate::dependencies::check),
        ("reproductions", || reproductions(&[])),
    ],
    &[
        ("documents", crate::documents::check),
        ("black-box", black_box),
        ("last-release", last_release),
    ],
];

/// What `--quick` runs: enough to catch most mistakes before a commit.
const QUICK: [&[Step]; 2] = [
    &[
        ("format", format),
        ("cycles", || crate::cycles::check(&[])),
        ("lints", lints),
        ("nextest", || crate::nextest::install().map(drop)),
        ("build-tests", programs::build_tests),
    ],
    &[("quick-tests", crate::nextest::quick_tests)],
];

/// What `--all` adds. It takes too long for every change, and needs the machine to itself.
const SLOW: [&[Step]; 1] = [&[("all-reproductions", || reproductions(&["--all"]))]];

/// With fewer cores, real clusters that ran side by side would starve each other.
const CORES_FOR_SIDE_BY_SIDE: usize = 24;

/// Runs the steps that `arguments` ask for, and stops after the first stage that fails.
pub fn run_steps(arguments: &[String]) -> Outcome {
    let xtask = std::env::current_exe().map_err(|error| format!("cannot find xtask: {error}"))?;
    for steps in stages(arguments)? {
        if steps.len() > 1 && cores() >= CORES_FOR_SIDE_BY_SIDE {
            // Otherwise the nodes' first syncs would wait for the gigabytes that the compiler wrote.
            run(command("sync", &["--file-system"]).arg(programs::target_dir()))?;
            side_by_side(&xtask, &steps)?;
        } else {
            steps.iter().try_for_each(run_step)?;
        }
    }
    Ok(())
}

fn stages(arguments: &[String]) -> Outcome<Vec<Vec<Step>>> {
    let usual = STAGES.map(<[Step]>::to_vec).to_vec();
    let with_slow = [usual.clone(), SLOW.map(<[Step]>::to_vec).to_vec()].concat();
    match Vec::from_iter(arguments.iter().map(String::as_str)).as_slice() {
        [] => Ok(usual),
        ["--all"] => Ok(with_slow),
        ["--quick"] => Ok(QUICK.map(<[Step]>::to_vec).to_vec()),
        names => {
            let mut stages = [with_slow, vec![QUICK[1].to_vec()]].concat();
            let known = Vec::from_iter(stages.iter().flatten().map(|&(name, _)| name));
            if let Some(name) = names.iter().find(|name| !known.contains(name)) {
                return Err(format!("there is no step `{name}`; choose from {}", known.join(", ")));
            }
            stages.iter_mut().for_each(|steps| steps.retain(|(name, _)| names.contains(name)));
            Ok(stages)
        }
    }
}

fn run_step((name, step): &Step) -> Outcome {
    let started = Instant::now();
    step().map_err(|why| format!("{why}\nrepeat it with `cargo xtask test {name}`"))?;
    eprintln!("== {name}: ok in {:.1?}", started.elapsed());
    Ok(())
}

fn side_by_side(xtask: &Path, steps: &[Step]) -> Outcome {
    let failures: Vec<String> = std::thread::scope(|scope| {
        let start = |&(name, _): &Step| {
            scope.spawn(move || run_apart(xtask, name).map_err(|why| format!("== {name}: {why}")))
        };
        let threads: Vec<_> = steps.iter().map(start).collect();
        threads.into_iter().filter_map(|it| it.join().expect("it only waits").err()).collect()
    });
    if failures.is_empty() { Ok(()) } else { Err(failures.join("\n")) }
}

/// Runs a step as a process of its own, and prints its output in one piece when it ends. Until then
/// the output can be followed in `target/NAME.log`.
fn run_apart(xtask: &Path, name: &str) -> io::Result<()> {
    let path = programs::target_dir().join(format!("{name}.log"));
    let log = File::create(&path)?;
    let status =
        Command::new(xtask).args(["test", name]).stdout(log.try_clone()?).stderr(log).status()?;
    io::copy(&mut File::open(path)?, &mut io::stdout().lock())?;
    if status.success() { Ok(()) } else { Err(io::Error::other("FAILED")) }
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
    // A folder of its own, since Cargo would make this wait for the build of the tests.
    let folder = programs::target_dir().join("lints");
    let clippy = |what: &[&str]| {
        let mut clippy = cargo(&["clippy", "--quiet", "--target-dir"]);
        run(clippy.arg(&folder).args(what).args(["--", "-Dwarnings"]))
    };
    clippy(&["--workspace", "--all-targets", PLANTED_BUGS])?;
    // This sees the product as it ships, without the features that the tests turn on.
    clippy(&[])
}

fn doctests() -> Outcome {
    run(&mut cargo(&["test", "--quiet", "--doc", "--workspace", "--no-fail-fast", PLANTED_BUGS]))
}

/// The Python client, the Kafka connector and the console, each against the real thing.
fn acceptance() -> Outcome {
    run_script("acceptance/run")
}

/// Real processes under faults, judged by a checker that shares no code with them.
fn black_box() -> Outcome {
    run_script("checker/test")
}

/// Running clusters of the last release take an upgrade under load.
fn last_release() -> Outcome {
    run_script("acceptance/upgrade_last_release")
}

/// The known bugs still show, and those that only real processes can show stay fixed.
fn reproductions(arguments: &[&str]) -> Outcome {
    run(command("python3", &["reproductions/run"]).args(arguments))
}

fn run_script(path: &str) -> Outcome {
    let program = format!("{}/tidewater", programs::build()?);
    run(command("bash", &[path]).env("TIDEWATER_PROGRAM", program))
}
