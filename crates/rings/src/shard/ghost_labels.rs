//! At an account's home: the label of each of its ghosts. A label also says which worker has that ghost.

use tidewater_dataflow::{Cells, Column, Locked, Scope, State};

use crate::fetch::prefetch;
use crate::ids::{ABSENT, Label, Slot};
use crate::numbering::{NO_LABEL, Numbering};

/// In place of a label's number: the account has several ghosts with narrow labels.
const SEVERAL: u32 = NO_LABEL;

#[derive(Clone)]
pub struct SavedGhostLabels {
    numbering: Numbering,
    only: Column<u32>,
    several: State<Slot, Vec<u32>>,
    wide: State<Slot, Vec<u64>>,
}

pub struct GhostLabels<'a> {
    numbering: Numbering,
    /// By slot: 0, the number of its only narrow label, or [`SEVERAL`]. It may be shorter than the graph.
    only: Cells<'a, u32>,
    /// In the order of their workers.
    several: Locked<'a, Slot, Vec<u32>>,
    /// The bits of the wide labels that a slot has besides, in the same order, and whether there may be any.
    wide: Locked<'a, Slot, Vec<u64>>,
    has_wide: bool,
}

impl SavedGhostLabels {
    pub fn new(scope: &Scope, name: &str, numbering: Numbering) -> Self {
        Self {
            numbering,
            only: scope.column(&format!("{name} ghost labels")),
            several: scope.local(&format!("{name} labels of several ghosts")),
            wide: scope.local(&format!("{name} wide labels of ghosts")),
        }
    }

    pub fn lock(&self) -> GhostLabels<'_> {
        let (only, several, wide) = (self.only.lock(), self.several.lock(), self.wide.lock());
        GhostLabels { numbering: self.numbering, only, several, has_wide: !wide.is_empty(), wide }
    }
}

impl GhostLabels<'_> {
    #[inline]
    pub fn of(&self, slot: Slot) -> impl Iterator<Item = Label> {
        let narrow = self.narrow(slot).iter().map(|&it| self.numbering.label(it));
        narrow.chain(self.wide(slot).iter().map(|&it| Label::from_bits(it)))
    }

    pub fn release_zeros(&mut self) {
        self.only.release_zeros();
    }

    #[inline]
    pub fn count(&self, slot: Slot) -> usize {
        self.narrow(slot).len() + self.wide(slot).len()
    }

    #[inline]
    fn narrow(&self, slot: Slot) -> &[u32] {
        match self.only.get(slot as usize) {
            None | Some(0) => &[],
            Some(&SEVERAL) => self.several.get(&slot).expect("its ghosts are listed"),
            Some(only) => std::slice::from_ref(only),
        }
    }

    #[inline]
    fn wide(&self, slot: Slot) -> &[u64] {
        if self.has_wide { self.wide.get(&slot).map_or(&[], |it| it) } else { &[] }
    }

    #[inline]
    pub fn prefetch(&self, slot: Slot) {
        prefetch(&self.only, slot as usize);
    }

    /// Replaces one worker's label, provided that it is `old`. Either may have the port [`ABSENT`].
    #[inline]
    pub fn replace(&mut self, slot: Slot, old: Label, new: Label) -> bool {
        match [old, new].map(|it| self.numbering.number(it)) {
            [Some(old), Some(new)] if self.wide(slot).is_empty() => {
                self.replace_narrow(slot, old, new)
            }
            _ => self.replace_any(slot, old, new),
        }
    }

    #[cold]
    fn replace_any(&mut self, slot: Slot, old: Label, new: Label) -> bool {
        let (numbering, wide) = (self.numbering, self.wide(slot));
        let absent = numbering.number(old.with(ABSENT)).expect("the first ports are narrow");
        let found = wide.binary_search_by_key(&old.worker(), |&it| Label::from_bits(it).worker());
        match (found, numbering.number(old)) {
            (Ok(at), None) if wide[at] == old.bits() => match wide.len() {
                1 => _ = self.wide.remove(&slot),
                _ => _ = self.wide.get_mut(&slot).expect("it was found").remove(at),
            },
            (Err(_), Some(old)) if self.replace_narrow(slot, old, absent) => {}
            _ => return false,
        }
        if let Some(new) = numbering.number(new) {
            return self.replace_narrow(slot, absent, new);
        }
        let (Ok(at) | Err(at)) = found;
        self.wide.get_or_insert_with(slot, Vec::new).insert(at, new.bits());
        self.has_wide = true;
        true
    }

    fn replace_narrow(&mut self, slot: Slot, old: u32, new: u32) -> bool {
        let (workers, labels) = (self.numbering.workers(), self.narrow(slot));
        let found = labels.binary_search_by_key(&(old % workers), |it| it % workers);
        if found.map_or(old / workers != ABSENT.0, |at| labels[at] != old) {
            return false;
        }
        match (found, new / workers == ABSENT.0, labels) {
            (Ok(_), true, [_]) => self.set_only(slot, 0),
            (Ok(at), true, &[a, b]) => {
                self.several.remove(&slot);
                self.set_only(slot, [b, a][at]);
            }
            (Ok(at), true, _) => _ = self.list(slot).remove(at),
            (Ok(_), false, [_]) | (Err(_), false, []) => self.set_only(slot, new),
            (Ok(at), false, _) => self.list(slot)[at] = new,
            (Err(at), false, &[only]) => {
                self.several.insert(slot, if at == 0 { vec![new, only] } else { vec![only, new] });
                self.set_only(slot, SEVERAL);
            }
            (Err(at), false, _) => self.list(slot).insert(at, new),
            (Err(_), true, _) => {}
        }
        true
    }

    pub fn clear(&mut self, slot: Slot) {
        if self.narrow(slot).len() > 1 {
            self.several.remove(&slot);
        }
        if self.only.get(slot as usize).is_some_and(|&it| it != 0) {
            self.set_only(slot, 0);
        }
        if self.has_wide {
            self.wide.remove(&slot);
        }
    }

    fn list(&mut self, slot: Slot) -> &mut Vec<u32> {
        self.several.get_mut(&slot).expect("its ghosts are listed")
    }

    fn set_only(&mut self, slot: Slot, number: u32) {
        self.only.grow_to(slot + 1);
        *self.only.at_mut(slot) = number;
    }
}
