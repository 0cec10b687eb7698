//! Finds import cycles between the modules of each crate.
//!
//! A module *uses* another if its code names an item that the other defines, directly or through
//! any re-exports. Each level of the tree of modules is judged by itself: there, a child stands for
//! everything inside it, and the parent's own code is one more sibling. So two folders may not use
//! each other, and a file may not use a type of the `mod.rs` that uses it. Re-exporting is not
//! using, and code that only tests compile is left out.

mod modules;
mod resolve;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use self::modules::{Read, Segments};
use self::resolve::Resolver;
use crate::command::{Outcome, root};

/// For each pair of siblings of which the first uses the second, the places where it does.
type Uses = BTreeMap<(Segments, Segments), BTreeSet<String>>;

/// How many of those places are printed.
const EXAMPLES: usize = 3;

/// Checks the crates with these folder names, or all of them if none is named.
pub fn check(names: &[String]) -> Outcome {
    let list = |folder| fs::read_dir(root().join(folder)).into_iter().flatten().flatten();
    let packages = list("crates").chain(list("examples")).map(|entry| entry.path());
    let packages = BTreeSet::from_iter(packages.chain([root().join("xtask")]));
    if let Some(name) = names.iter().find(|name| !packages.iter().any(|it| it.ends_with(name))) {
        return Err(format!("there is no crate `{name}`"));
    }
    let mut report = String::new();
    for package in packages {
        if names.is_empty() || names.iter().any(|name| package.ends_with(name)) {
            let roots = ["src/lib.rs", "src/main.rs"].map(|file| package.join(file));
            for file in roots.iter().filter(|file| file.exists()) {
                let name = file.strip_prefix(root()).unwrap_or(file).display();
                for cycle in find(file, &|path| fs::read_to_string(path).ok())? {
                    report += &format!("{name}: {cycle}\n");
                }
            }
        }
    }
    if report.is_empty() { Ok(()) } else { Err(report + "imports must point one way") }
}

/// Describes each group of siblings that all use each other, directly or not.
fn find(root: &Path, read: Read) -> Outcome<Vec<String>> {
    let uses = uses(root, read)?;
    let mut groups: BTreeMap<BTreeSet<&Segments>, String> = BTreeMap::new();
    for ((user, used), places) in &uses {
        if reached(&uses, used).contains(user) {
            let mut group = reached(&uses, user);
            group.retain(|other| reached(&uses, other).contains(user));
            let examples = Vec::from_iter(places.iter().take(EXAMPLES).cloned()).join(", ");
            let more = if places.len() > EXAMPLES { ", …" } else { "" };
            *groups.entry(group).or_default() +=
                &format!("\n    {} uses {}: {examples}{more}", show(user), show(used));
        }
    }
    let describe = |(group, lines): (BTreeSet<_>, _)| format!("a cycle of {}{lines}", group.len());
    Ok(groups.into_iter().map(describe).collect())
}

fn uses(root: &Path, read: Read) -> Outcome<Uses> {
    let modules = modules::load(root, read)?;
    let mut uses = Uses::new();
    for (user, module) in &modules {
        for path in &module.mentioned {
            let Some(used) = Resolver(&modules).definer(user, path).filter(|it| it != user) else {
                continue;
            };
            let level = user.iter().zip(&used).take_while(|(one, other)| one == other).count();
            let sibling = |of: &Segments| {
                let name = of.get(level).map_or("self", String::as_str);
                [&of[..level], &[name.to_owned()]].concat()
            };
            let item = path.iter().find(|it| it.starts_with(char::is_uppercase)).or(path.last());
            let place = format!("{} in {}", item.map_or("", String::as_str), show(user));
            uses.entry((sibling(user), sibling(&used))).or_default().insert(place);
        }
    }
    Ok(uses)
}

/// Everything that `start` uses, directly or not.
fn reached<'a>(uses: &'a Uses, start: &'a Segments) -> BTreeSet<&'a Segments> {
    let (mut reached, mut pending) = (BTreeSet::new(), vec![start]);
    while let Some(next) = pending.pop() {
        let used = uses.keys().filter(|(user, _)| user == next).map(|(_, used)| used);
        pending.extend(used.filter(|used| reached.insert(*used)));
    }
    reached
}

fn show(module: &Segments) -> String {
    if module.is_empty() { "the root".into() } else { module.join("::") }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cycles(files: &[(&str, &str)]) -> Vec<String> {
        let read = |path: &Path| files.iter().find(|it| path == it.0).map(|it| it.1.to_owned());
        find(Path::new("src/lib.rs"), &read).unwrap()
    }

    fn has_cycle(code: &str) -> bool {
        !cycles(&[("src/lib.rs", code)]).is_empty()
    }

    #[test]
    fn a_cycle_through_files_and_re_exports_is_found_and_explained() {
        let found = cycles(&[
            ("src/lib.rs", "mod a; mod b; mod c; pub use a::A as First; pub use b::*;"),
            ("src/a.rs", "pub struct A(crate::B);"),
            ("src/b/mod.rs", "mod inner; pub use inner::B;"),
            ("src/b/inner.rs", "use crate::First; pub struct B(First);"),
            ("src/c.rs", "use crate::a::A;"),
        ]);
        assert_eq!(found, ["a cycle of 2\n    a uses b: B in a\n    b uses a: First in b::inner"]);
    }

    #[test]
    fn a_longer_cycle_deep_in_the_tree_is_found_even_through_a_macro() {
        assert!(has_cycle(
            "mod deep {
                mod a { pub fn a() { super::b::b() } }
                mod b { use super::c; pub fn b() { c::c() } }
                mod c { pub fn c() { assert!(crate::deep::a::a()) } }
            }"
        ));
    }

    #[test]
    fn folders_may_not_use_each_other_even_if_no_two_files_do() {
        assert!(has_cycle(
            "mod a { mod one { pub struct One; } mod two { use crate::b::Three; } }
             mod b { pub struct Three; mod four { use crate::a::one::One; } }"
        ));
    }

    #[test]
    fn a_child_may_not_use_the_parent_that_uses_it() {
        assert!(has_cycle(
            "pub use part::Part; pub struct Whole(Part);
             mod part { use super::*; pub struct Part; impl Whole {} }"
        ));
    }

    #[test]
    fn re_exports_tests_and_local_names_make_no_cycle() {
        assert!(!has_cycle(
            "pub use a::A; pub struct Shared;
             mod a { pub(super) struct A(crate::Shared, crate::b::B); }
             mod b { pub struct B; fn f(a: u8) -> u8 { a } #[cfg(test)] mod tests { use crate::A; } }"
        ));
    }
}
