//! Lints the Python files with `ruff`, and checks the types of those that are not tests with `mypy`.

use std::path::Path;

use crate::command::{Outcome, command, output, root, run};
use crate::programs::target_dir;

/// The files that are older than these checks and do not pass them. Add none.
const EXEMPT: &str = include_str!("python-exempt.txt");
const SOURCE: [&str; 3] = ["checker/blackbox", "python", "scripts"];

pub fn check() -> Outcome {
    run(&mut command("bash", &["acceptance/install"]))?;
    let tools = target_dir().join("acceptance").display().to_string();
    let [ruff, mypy] = ["ruff", "mypy"].map(|name| format!("{tools}/venv/bin/{name}"));
    let root = root().canonicalize().map_err(|error| error.to_string())?;
    let found = output(&mut command(&ruff, &["check", "--show-files"]))?;
    let files = found.lines().filter_map(|it| Path::new(it).strip_prefix(&root).ok()?.to_str());
    let is_checked = |file: &&str| file.ends_with(".py") && EXEMPT.lines().all(|it| it != *file);
    let files: Vec<&str> = files.filter(is_checked).collect();
    run(command(&ruff, &["check", "--no-cache"]).args(&files))?;
    let source = files.iter().filter(|file| SOURCE.iter().any(|folder| file.starts_with(folder)));
    run(command(&mypy, &["--config-file=python/pyproject.toml", "--follow-imports=silent"])
        .arg(format!("--cache-dir={tools}/mypy"))
        .args(source))
}
