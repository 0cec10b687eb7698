//! What a shard tells of its changes, so that the past can be read.

use crate::ids::{Home, Port, Slot};
use crate::look_up::Ring;
use crate::top::Verdict;

/// Each method is called before the change that it tells of.
pub trait Witness: crate::forest::Witness {
    /// A link's sum changes. It `is_move` if another worker makes up for that.
    fn link(&mut self, a: Slot, b: Slot, delta: i64, is_move: bool);
    fn verdict(&mut self, port: Port, old: Option<Verdict>);
    /// A giant has another ring, which `continues` the one of that name.
    fn giant(&mut self, alias: u32, old: Option<Ring>, continues: Option<u64>);
    /// This worker no longer holds any of a giant.
    fn forget(&mut self, alias: u32, old: Ring);
    /// On its owner: an account leaves its home, for another or for none.
    fn departure(&mut self, account: u64, old: Home);
    /// On its new home: an account comes, which was in that ring.
    fn arrival(&mut self, account: u64, old: Ring);
}

impl Witness for () {
    fn link(&mut self, _: Slot, _: Slot, _: i64, _: bool) {}
    fn verdict(&mut self, _: Port, _: Option<Verdict>) {}
    fn giant(&mut self, _: u32, _: Option<Ring>, _: Option<u64>) {}
    fn forget(&mut self, _: u32, _: Ring) {}
    fn departure(&mut self, _: u64, _: Home) {}
    fn arrival(&mut self, _: u64, _: Ring) {}
}
