//! Finds the links of a Markdown page that lead to no file, or to no heading in it.

use std::fs;
use std::path::Path;

/// The targets that do not exist, of the links on the page at `path`.
pub fn broken(path: &Path, page: &str) -> Vec<String> {
    let prose = prose(page);
    let targets = prose.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
    targets.filter(|it| !it.contains("://") && !exists(path, it)).map(str::to_owned).collect()
}

fn exists(page: &Path, target: &str) -> bool {
    let (file, heading) = target.split_once('#').unwrap_or((target, ""));
    let file = if file.is_empty() { page.to_owned() } else { page.with_file_name(file) };
    if heading.is_empty() {
        return file.exists();
    }
    let text = prose(&fs::read_to_string(file).unwrap_or_default());
    text.lines().filter(|line| line.starts_with('#')).any(|line| anchor(line) == heading)
}

/// What GitHub calls a heading in a link.
fn anchor(heading: &str) -> String {
    let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
    words.chars().filter(|&it| it.is_alphanumeric() || it == '-' || it == '_').collect()
}

/// The page without its fenced blocks.
fn prose(page: &str) -> String {
    page.split("```").step_by(2).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_missing_file_and_a_missing_heading_are_both_found() {
        let path = crate::command::root().join("README.md");
        let page = "[a](CONTRIBUTING.md#style) [b](CONTRIBUTING.md#none) [c](none.md)";
        assert_eq!(broken(&path, page), ["CONTRIBUTING.md#none", "none.md"]);
    }
}
