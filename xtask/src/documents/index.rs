//! Writes the index of a folder of journal entries, so that adding an entry edits no shared page by hand.
//!
//! An entry opens with its title, and then a paragraph that begins with its group in bold.

use std::fs;
use std::path::Path;

use crate::command::Outcome;

const MARKER: &str = "<!-- `cargo xtask wrap` writes the rest of this page. -->\n";
/// The groups of decisions. The rest of the opening paragraph sums the decision up.
const TOPICS: [&str; 6] = [
    "Progress and the engine",
    "Durability and recovery",
    "The real machine",
    "The rings job",
    "Clients and operators",
    "Measuring and testing",
];
/// The groups of bugs, which their titles sum up.
const STATES: [&str; 3] = ["Open", "Partly fixed", "Fixed"];

/// The page at `path`, with whatever follows its marker written anew. A page with no marker is unchanged.
pub fn refreshed(path: &Path, page: &str) -> Outcome<String> {
    let Some((opening, _)) = page.split_once(MARKER) else { return Ok(page.to_owned()) };
    let files = fs::read_dir(path.with_file_name("")).map_err(|error| error.to_string())?;
    let mut paths: Vec<_> = files.flatten().map(|file| file.path()).collect();
    paths.retain(|entry| entry != path && entry.extension().is_some_and(|it| it == "md"));
    paths.sort();
    let rows = paths.iter().map(|entry| row(entry)).collect::<Outcome<Vec<_>>>()?;
    let mut page = format!("{opening}{MARKER}");
    for group in TOPICS.into_iter().chain(STATES) {
        let rows: String = rows.iter().filter(|it| it.0 == group).map(|it| &*it.1).collect();
        if !rows.is_empty() {
            page += &format!("\n## {group}\n\n| Entry | In short |\n|---|---|\n{rows}");
        }
    }
    Ok(page)
}

/// An entry's group, and its row in that group's table.
fn row(path: &Path) -> Outcome<(&'static str, String)> {
    let text = fs::read_to_string(path).map_err(|error| format!("{}: {error}", path.display()))?;
    let name = path.file_stem().unwrap_or_default().display();
    let (group, summary) = summary(&text).ok_or_else(|| {
        format!("after its title, {name}.md must open with one of {TOPICS:?} or {STATES:?} in bold")
    })?;
    Ok((group, format!("| [{name}]({name}.md) | {} |\n", summary.trim().replace('\n', " "))))
}

fn summary(entry: &str) -> Option<(&'static str, &str)> {
    let mut paragraphs = entry.split("\n\n");
    let title = paragraphs.next()?.strip_prefix("# ")?;
    let (label, rest) = paragraphs.next()?.strip_prefix("**")?.split_once("**")?;
    let topics = TOPICS.into_iter().map(|topic| (topic, rest));
    let mut groups = topics.chain(STATES.map(|state| (state, title)));
    groups.find(|&(group, _)| group == label.trim_end_matches(['.', ',']))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_decision_is_summed_up_by_its_opening_and_a_bug_by_its_title() {
        let decision = "# Segments\n\n**The rings job.** Cut rings up.\n\nMore.";
        assert_eq!(summary(decision), Some(("The rings job", " Cut rings up.")));
        assert_eq!(summary("# It hung\n\n**Fixed,** in two steps."), Some(("Fixed", "It hung")));
        assert_eq!(summary("# It hung\n\n**How it showed.** Late."), None);
    }
}
