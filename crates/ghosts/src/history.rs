//! Stands in for the history, which records nothing yet.

use tidewater_dataflow::{Epoch, Scope};

use crate::limits::Limits;
use crate::shard::Shard;

pub struct SavedHistory;
pub struct History<'a>((), std::marker::PhantomData<&'a ()>);

impl SavedHistory {
    pub fn new(_: &Scope, _: Limits) -> Self {
        Self
    }

    pub fn lock(&self) -> History<'_> {
        History((), std::marker::PhantomData)
    }
}

impl History<'_> {
    pub fn begin_epoch(&mut self, _: Epoch, _: &Shard) {}

    pub fn journal(&mut self) -> &mut () {
        &mut self.0
    }
}
