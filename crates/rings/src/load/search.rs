//! Grows a spanning forest over the staged vertices, cuts it into *pieces* of a bounded weight, and places those.
//!
//! This is the echo algorithm, started from more and more vertices in each round until it has reached all.
//! A vertex that has been reached sends an *offer* along each of its other links. Once it has heard on all of
//! them, it sends its parent an *echo* with the weight of its subtree. So each end carries one message.
//!
//! A vertex that is left with one link on which it has heard nothing echoes along that, without waiting to be
//! reached. So a small ring that is a tree becomes one piece and needs no offers, and a tree that hangs from an old
//! account is offered that account's home.

use tidewater_dataflow::prefetch;

use super::dealer::Dealer;
use super::message::Message;
use super::owner::Owner;
use super::staged::{GROUP, Id, Role, Stage, Staged, Vertex};
use crate::ids::Home;

/// A prime above any bucket's number of places, so that its multiples visit them all.
const STRIDE: u64 = 2_654_435_761;

#[derive(Default)]
pub struct Search {
    pub staged: Staged,
    pub dealer: Dealer,
    /// The most that a piece weighs.
    pub piece: u32,
    /// A piece that is lighter, and borders on another, is not placed. Its root is listed as `light`.
    pub lightest: u32,
    pub light: Vec<Id>,
    /// How far an offer runs along a path in one round.
    pub run: u8,
    is_last_round: bool,
    /// The vertices that have something to do in this round, and in the next.
    due: Vec<Id>,
    next: Vec<Id>,
}

impl Search {
    pub fn begin_round(&mut self, is_last: bool) {
        (self.due, self.is_last_round) = (std::mem::take(&mut self.next), is_last);
    }

    /// Notes the leaves of the latest bucket.
    pub fn find_leaves(&mut self) {
        let bucket = self.staged.buckets.len() - 1;
        let vertices = (0..).zip(&self.staged.buckets[bucket].vertices);
        self.next.extend(vertices.filter(|it| is_leaf(it.1)).map(|it| Id(bucket as u32, it.0)));
    }

    /// Gives some more of a bucket's vertices the chance to start a search: those between two `shares` of them, in an
    /// order that `draw` decides. Returns how many places it has looked at.
    ///
    /// Two searches would cut a small ring in two. So if it `is_choosy`, a vertex starts only if no neighbour that
    /// might do so comes before it, in an order that all workers share.
    pub fn start(&mut self, bucket: usize, shares: [f64; 2], is_choosy: bool, draw: u32) -> usize {
        let places = self.staged.buckets[bucket].vertices.len() as u64;
        let (keys, rounding) = (self.staged.keys, f64::from(draw) / (1u64 << 32) as f64);
        let [from, to] = shares.map(|it| ((places as f64 * it + rounding) as u64).min(places));
        for at in (from..to).map(|turn| (u64::from(draw) + turn * STRIDE) % places) {
            let id = Id(bucket as u32, at as u32);
            let vertex = &self.staged[id];
            let comes_first = || {
                let mut unheard = self.staged.ends(id).iter().filter(|it| it.role == Role::Unheard);
                unheard.all(|it| keys.key(it.far) > keys.key(vertex.account))
            };
            if vertex.stage == Stage::Unreached && !is_leaf(vertex) && (!is_choosy || comes_first())
            {
                self.staged[id].stage = Stage::Offering;
                self.next.push(id);
            }
        }
        (to - from) as usize
    }

    /// Gives some of the vertices that are due their turn, and returns how many.
    pub fn take_turns(&mut self, out: &mut Vec<Message>) -> usize {
        let ids = self.due.split_off(self.due.len().saturating_sub(GROUP));
        prefetch(ids.iter().map(|&id| &self.staged[id]));
        self.staged.prefetch_ends(ids.iter().copied());
        for &id in &ids {
            match self.staged[id].stage {
                Stage::Unreached => {
                    let ends = self.staged.ends_mut(id).iter_mut();
                    ends.filter(|it| it.role == Role::Unheard)
                        .for_each(|it| it.role = Role::Parent);
                    (self.staged[id].awaited, self.staged[id].stage) = (0, Stage::Waiting);
                    self.finish_if_due(id, out);
                }
                Stage::Offering => self.send_offers(id, self.run, out),
                _ => {}
            }
        }
        ids.len()
    }

    /// Takes up to [`GROUP`] messages.
    pub fn handle(&mut self, messages: &[Message], owner: &impl Owner, out: &mut Vec<Message>) {
        let ids = self.staged.find(messages.iter().map(Message::account));
        for (&message, id) in messages.iter().zip(ids) {
            let mut searched = |far| {
                let role = self.staged.end_to(id?, far)?.role;
                Some((id?, role)).filter(|_| role != Role::Ignored)
            };
            match message {
                Message::Offer { to, from, run } => match searched(from) {
                    Some((id, Role::Unheard)) => self.hear_offer(id, from, run, out),
                    // It has crossed this vertex's echo.
                    Some(_) => {}
                    None => out.push(Message::Refusal { to: from, from: to, home: owner.home(to) }),
                },
                Message::Refusal { from, home, .. } => {
                    if let Some((id, _)) = searched(from) {
                        self.hear_last_word(id, (from, Role::Apart), home, out);
                    }
                }
                Message::Echo { to, from, weight, near, border } => match searched(from) {
                    Some((id, role)) => {
                        self.hear_echo(id, (from, role), (weight, near, border), out)
                    }
                    None => self.cut_off(from, (weight, owner.home(to).or(near)), out),
                },
                Message::Place { home, is_with_parent, .. } => {
                    let id = id.expect("it has sent an echo");
                    let ends = self.staged.ends_mut(id).iter_mut();
                    let parted = ends.filter(|it| it.role == Role::Parent && !is_with_parent);
                    parted.for_each(|it| it.role = Role::Apart);
                    self.place(id, home, out);
                }
                Message::Again(_) => {}
                _ => unreachable!("it is for another round"),
            }
        }
    }

    #[inline]
    fn set_role(&mut self, id: Id, far: u64, role: Role) {
        self.staged.end_to(id, far).expect("it has been found").role = role;
    }

    #[inline]
    fn hear_offer(&mut self, id: Id, from: u64, run: u8, out: &mut Vec<Message>) {
        self.staged[id].awaited -= 1;
        if self.staged[id].stage != Stage::Unreached {
            self.set_role(id, from, Role::Offered);
            let (keys, vertex) = (self.staged.keys, &mut self.staged[id]);
            vertex.border ^= keys.key(keys.key(from) ^ keys.key(vertex.account)) as u16;
            return self.finish_if_due(id, out);
        }
        self.set_role(id, from, Role::Parent);
        self.staged[id].stage = Stage::Offering;
        if self.staged[id].awaited <= 1 && run > 0 {
            self.send_offers(id, run - 1, out);
        } else {
            self.next.push(id);
        }
    }

    #[inline]
    fn hear_echo(
        &mut self,
        id: Id,
        (from, role): (u64, Role),
        (weight, near, border): (u32, Option<Home>, u16),
        out: &mut Vec<Message>,
    ) {
        let vertex = &mut self.staged[id];
        if role != Role::Unheard {
            // Each has taken the other for its parent, and the smaller becomes the root.
            if vertex.account > from {
                return;
            }
            (vertex.stage, vertex.awaited) = (Stage::Waiting, 1);
        }
        if weight < self.piece / 5 * 2 && vertex.weight + weight <= self.piece {
            (vertex.weight, vertex.border) = (vertex.weight + weight, vertex.border ^ border);
            self.hear_last_word(id, (from, Role::Child), near, out);
        } else {
            self.cut_off(from, (weight, near), out);
            self.hear_last_word(id, (from, Role::Apart), None, out);
        }
    }

    /// Hears from a neighbour that needs no offer.
    #[inline]
    fn hear_last_word(
        &mut self,
        id: Id,
        (from, role): (u64, Role),
        near: Option<Home>,
        out: &mut Vec<Message>,
    ) {
        self.set_role(id, from, role);
        let vertex = &mut self.staged[id];
        (vertex.awaited, vertex.home) = (vertex.awaited - 1, vertex.home.or(near));
        if is_leaf(vertex) && vertex.awaited == 1 {
            self.next.push(id);
        }
        self.finish_if_due(id, out);
    }

    /// A vertex doubles the number of its offers in each round. If it sent all at once, one with many links would
    /// have many children of one weight, too heavy to keep and too light to be good pieces.
    fn send_offers(&mut self, id: Id, run: u8, out: &mut Vec<Message>) {
        let Vertex { account: from, offered, awaited, .. } = self.staged[id];
        let most = if awaited <= 2 || self.is_last_round { u16::MAX } else { offered.max(2) };
        let ends = (offered..).zip(&self.staged.ends(id)[offered.into()..]);
        let mut ends = ends.filter(|it| matches!(it.1.role, Role::Unheard | Role::Offered));
        out.extend(ends.by_ref().take(most.into()).map(|it| Message::Offer {
            to: it.1.far,
            from,
            run,
        }));
        if let Some((offered, _)) = ends.next() {
            self.staged[id].offered = offered;
            self.next.push(id);
        } else {
            self.staged[id].stage = Stage::Waiting;
            self.finish_if_due(id, out);
        }
    }

    #[inline]
    fn finish_if_due(&mut self, id: Id, out: &mut Vec<Message>) {
        let Vertex {
            awaited: 0, stage: Stage::Waiting, account, weight, home: near, border, ..
        } = self.staged[id]
        else {
            return;
        };
        self.staged[id].stage = Stage::Finished;
        if let Some(parent) = self.staged.ends(id).iter().find(|it| it.role == Role::Parent) {
            out.push(Message::Echo { to: parent.far, from: account, weight, near, border });
        } else if border != 0 && weight < self.lightest {
            self.staged[id].stage = Stage::LightRoot;
            self.light.push(id);
        } else {
            self.deal(id, out);
        }
    }

    /// Places the piece of a root.
    #[inline]
    pub fn deal(&mut self, id: Id, out: &mut Vec<Message>) {
        let home = self.dealer.deal(self.staged[id].weight, self.staged[id].home);
        self.place(id, home, out);
    }

    /// Makes a piece of the subtree that has echoed.
    #[inline]
    fn cut_off(&mut self, root: u64, (weight, near): (u32, Option<Home>), out: &mut Vec<Message>) {
        let home = self.dealer.deal(weight, near);
        out.push(Message::Place { to: root, home, is_with_parent: false });
    }

    #[inline]
    pub fn place(&mut self, id: Id, home: Home, out: &mut Vec<Message>) {
        (self.staged[id].home, self.staged[id].stage) = (Some(home), Stage::Placed);
        let children = self.staged.ends(id).iter().filter(|it| it.role == Role::Child);
        out.extend(children.map(|it| Message::Place { to: it.far, home, is_with_parent: true }));
    }
}

/// Whether a vertex can choose its parent, if it needs one, without being reached.
#[inline]
fn is_leaf(vertex: &Vertex) -> bool {
    vertex.stage == Stage::Unreached && vertex.awaited <= 1
}
