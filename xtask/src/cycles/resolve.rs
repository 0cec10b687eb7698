//! Follows a path through imports and re-exports to the module that defines what it names.

use std::collections::BTreeMap;

use super::modules::{Module, Segments};

/// Imports can lead round in a circle, as two globs of each other do.
const MOST_HOPS: usize = 8;

pub struct Resolver<'a>(pub &'a BTreeMap<Segments, Module>);

enum Target {
    Module(Segments),
    /// Something that is defined in that module.
    Item(Segments),
}

impl Resolver<'_> {
    /// The module that defines the item which `path` names in `from`. It is `None` for a module,
    /// a local variable, or anything of another crate.
    pub fn definer(&self, from: &Segments, path: &[String]) -> Option<Segments> {
        match self.follow(from, path, MOST_HOPS)? {
            Target::Item(module) => Some(module),
            Target::Module(_) => None,
        }
    }

    fn follow(&self, from: &Segments, path: &[String], hops: usize) -> Option<Target> {
        let mut module = from.clone();
        for (index, name) in path.iter().enumerate() {
            match name.as_str() {
                "crate" => module.clear(),
                "super" => drop(module.pop()),
                "self" => {}
                _ => match self.look_up(&module, name, hops.checked_sub(1)?) {
                    Some(Target::Module(inner)) => module = inner,
                    // A name that a module is known to have, but not by us, came from a macro.
                    None if index > 0 && self.could_be_generated(&module, name) => {
                        return Some(Target::Item(module));
                    }
                    other => return other,
                },
            }
        }
        Some(Target::Module(module))
    }

    fn look_up(&self, place: &Segments, name: &String, hops: usize) -> Option<Target> {
        let (module, child) = (&self.0[place], [&place[..], std::slice::from_ref(name)].concat());
        if self.0.contains_key(&child) {
            return Some(Target::Module(child));
        }
        if module.defined.contains(name) {
            return Some(Target::Item(place.clone()));
        }
        if let Some(path) = module.imported.get(name) {
            return self.follow(place, path, hops);
        }
        module.globs.iter().find_map(|glob| match self.follow(place, glob, hops)? {
            Target::Module(source) => self.look_up(&source, name, hops.checked_sub(1)?),
            Target::Item(_) => None,
        })
    }

    fn could_be_generated(&self, place: &Segments, name: &String) -> bool {
        self.0[place].globs.is_empty() && !self.0[place].imported.contains_key(name)
    }
}
