//! At an account's home: the label of each of its ghosts. A label also says which worker has that ghost.

use tidewater_dataflow::{Cells, Column, Locked, Scope, State};

use crate::fetch::prefetch;
use crate::ids::{ABSENT, Label, Slot};

/// In place of a label: the account has several ghosts.
const SEVERAL: Label = Label::MAX;

#[derive(Clone)]
pub struct SavedGhostLabels {
    workers: u32,
    only: Column<Label>,
    several: State<Slot, Vec<Label>>,
}

pub struct GhostLabels<'a> {
    workers: u32,
    /// By slot: 0, the label of its only ghost, or [`SEVERAL`]. It may be shorter than the graph.
    only: Cells<'a, Label>,
    /// In the order of their workers.
    several: Locked<'a, Slot, Vec<Label>>,
}

impl SavedGhostLabels {
    /// The ghosts are on so many `workers`.
    pub fn new(scope: &Scope, name: &str, workers: u32) -> Self {
        let only = scope.column(&format!("{name} ghost labels"));
        Self { workers, only, several: scope.local(&format!("{name} labels of several ghosts")) }
    }

    pub fn lock(&self) -> GhostLabels<'_> {
        GhostLabels { workers: self.workers, only: self.only.lock(), several: self.several.lock() }
    }
}

impl GhostLabels<'_> {
    #[inline]
    pub fn of(&self, slot: Slot) -> &[Label] {
        match self.only.get(slot as usize) {
            None | Some(0) => &[],
            Some(&SEVERAL) => self.several.get(&slot).expect("its ghosts are listed"),
            Some(only) => std::slice::from_ref(only),
        }
    }

    #[inline]
    pub fn is_empty(&self, slot: Slot) -> bool {
        self.only.get(slot as usize).is_none_or(|&it| it == 0)
    }

    #[inline]
    pub fn prefetch(&self, slot: Slot) {
        prefetch(&self.only, slot as usize);
    }

    /// Replaces one worker's label, provided that it is `old`. Either may have the port [`ABSENT`].
    pub fn replace(&mut self, slot: Slot, old: Label, new: Label) -> bool {
        let (workers, labels) = (self.workers, self.of(slot));
        let found = labels.binary_search_by_key(&(old % workers), |it| it % workers);
        if found.map_or(old / workers != ABSENT, |at| labels[at] != old) {
            return false;
        }
        match (found, new / workers == ABSENT, labels) {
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
        if self.of(slot).len() > 1 {
            self.several.remove(&slot);
        }
        if !self.is_empty(slot) {
            self.set_only(slot, 0);
        }
    }

    fn list(&mut self, slot: Slot) -> &mut Vec<Label> {
        self.several.get_mut(&slot).expect("its ghosts are listed")
    }

    fn set_only(&mut self, slot: Slot, label: Label) {
        if let Some(more) = (slot + 1).checked_sub(self.only.len() as u32).filter(|&it| it > 0) {
            self.only.push_zeros(more);
        }
        *self.only.at_mut(slot) = label;
    }
}
