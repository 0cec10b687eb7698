//! Keeps the documents readable and true: prose is wrapped, links lead somewhere, and the commands
//! that they give print what they say.

mod commands;
mod index;
mod links;
mod wrapping;

use std::fs;
use std::path::PathBuf;

use crate::command::{Outcome, root};

/// Each crate's folder has pages too. Those in `docs/reference` are generated, and left as they are.
const FOLDERS: [&str; 7] =
    [".", "checker", "deploy", "docs", "journal", "journal/bugs", "reproductions"];

pub fn check() -> Outcome {
    check_pages()?;
    commands::check()
}

/// Wraps every page and writes the journal's indexes, and then reports any broken links.
pub fn wrap() -> Outcome {
    for (path, page) in pages()? {
        let wrapped = wrapping::wrap(&index::refreshed(&path, &page)?);
        if wrapped != page {
            fs::write(&path, wrapped).map_err(|error| format!("{}: {error}", path.display()))?;
        }
    }
    check_pages()
}

fn check_pages() -> Outcome {
    let mut faults = Vec::new();
    for (path, page) in pages()? {
        let name = path.strip_prefix(root()).unwrap_or(&path).display();
        if wrapping::wrap(&page) != page {
            faults.push(format!("{name} has lines that are too long; run `cargo xtask wrap`"));
        }
        if index::refreshed(&path, &page)? != page {
            faults.push(format!("{name} does not list today's entries; run `cargo xtask wrap`"));
        }
        let broken = links::broken(&path, &page);
        faults.extend(broken.iter().map(|link| format!("{name} has a broken link to {link}")));
    }
    if faults.is_empty() { Ok(()) } else { Err(faults.join("\n")) }
}

/// The path and the text of each Markdown page.
fn pages() -> Outcome<Vec<(PathBuf, String)>> {
    let mut pages = Vec::new();
    let list = |folder| fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    for folder in FOLDERS.map(|it| root().join(it)).into_iter().chain(list(root().join("crates"))) {
        for path in list(folder) {
            if path.extension().is_some_and(|extension| extension == "md") {
                let page = fs::read_to_string(&path);
                let page = page.map_err(|error| format!("{}: {error}", path.display()))?;
                pages.push((path, page));
            }
        }
    }
    pages.sort();
    Ok(pages)
}
