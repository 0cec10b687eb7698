//! Runs the commands that the manual walks a reader through, and checks the code that the guide quotes.
//!
//! A document's `sh` and `console` blocks run in one shell, in order. In a `console` block a command
//! follows `$ ` and the other lines are what it must print, where `…` stands for anything.
//! Only the port differs from a reader's run.

use std::fs;
use std::net::TcpListener;

use crate::command::{Outcome, command, output, root};

const DOCUMENTS: [&str; 3] = ["README.md", "docs/guide.md", "docs/backups.md"];
/// The guide's job, which it promises to be under 25 lines, with one more for `main`.
const JOB: &str = "examples/hops/src/lib.rs";
const QUOTABLE: [&str; 2] = [JOB, "examples/hops/tests/oracle.rs"];
const PORT: &str = "7400";
const SEPARATOR: &str = "=== next command ===";

struct Step {
    command: String,
    /// `None` if it may print anything.
    prints: Option<String>,
}

pub fn check() -> Outcome {
    let lines = read(JOB)?.lines().count() + 1;
    if lines >= 25 {
        return Err(format!("the guide promises a job in under 25 lines, but it has {lines}"));
    }
    let sources = QUOTABLE.map(read).into_iter().collect::<Outcome<String>>()?;
    if let Some(stale) = blocks(&read(DOCUMENTS[1])?)
        .find(|(language, code)| *language == "rust" && !sources.contains(code))
    {
        return Err(format!("the guide quotes code that is not in the example:\n{}", stale.1));
    }
    let follow = |path| follow(path).map_err(|why| format!("{path}: {why}"));
    DOCUMENTS.into_iter().try_for_each(follow)
}

fn follow(path: &str) -> Outcome {
    let steps = steps(&read(path)?.replace(PORT, &free_ports()?.to_string()));
    let mut script =
        "set -eo pipefail; trap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n".to_owned();
    for step in &steps {
        script += &format!("{}\necho; echo '{SEPARATOR}'\n", step.command);
    }
    let printed = output(&mut command("bash", &["-c", &script]))?;
    for (Step { command, prints }, printed) in steps.iter().zip(printed.split(SEPARATOR)) {
        if let Some(prints) = prints.as_ref().filter(|it| !matches(it.trim(), printed.trim())) {
            return Err(format!("`{command}` should print\n{prints}but printed{printed}"));
        }
    }
    Ok(())
}

fn steps(text: &str) -> Vec<Step> {
    let mut steps = Vec::new();
    for (language, code) in blocks(text) {
        match language {
            // That command is what is running us.
            "sh" if code.starts_with("cargo xtask test") => {}
            "sh" => steps.push(Step { command: code.into(), prints: None }),
            "console" => steps.extend(format!("\n{code}").split("\n$ ").skip(1).map(transcribed)),
            _ => {}
        }
    }
    steps
}

/// A command, which goes on while its lines end in `|` or `\`, and then what it prints.
fn transcribed(text: &str) -> Step {
    let length = 1 + text.lines().take_while(|line| line.ends_with(['|', '\\'])).count();
    let command = Vec::from_iter(text.lines().take(length)).join("\n");
    let prints = text.lines().skip(length).map(|line| format!("{line}\n")).collect();
    Step { command, prints: Some(prints) }
}

/// The language and the text of each fenced block.
fn blocks(text: &str) -> impl Iterator<Item = (&str, &str)> {
    text.split("```").skip(1).step_by(2).filter_map(|block| block.split_once('\n'))
}

fn matches(pattern: &str, text: &str) -> bool {
    let Some((start, pattern)) = pattern.split_once('…') else { return pattern == text };
    text.strip_prefix(start).is_some_and(|rest| {
        (0..=rest.len()).filter_map(|skip| rest.get(skip..)).any(|rest| matches(pattern, rest))
    })
}

/// The first of enough for a cluster of three.
fn free_ports() -> Outcome<u16> {
    let free = |port| TcpListener::bind(("127.0.0.1", port)).is_ok();
    let start = 30_400 + (std::process::id() % 100) as u16 * 12;
    let found = (start..32_000).step_by(12).find(|&first| (first..first + 12).all(free));
    found.ok_or_else(|| "cannot find twelve free ports in a row".into())
}

fn read(path: &str) -> Outcome<String> {
    fs::read_to_string(root().join(path)).map_err(|error| format!("cannot read {path}: {error}"))
}
