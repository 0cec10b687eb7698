//! The turn that opens an epoch, while no row is on its way. It frees unused accounts, and moves small open trees to a
//! neighbour's shard, so that the top does not grow for ever. No answer depends on it.
//!
//! The turn only decides and tells, and changes nothing that a journal notes. So the last epoch's can be sealed meanwhile,
//! and nobody waits for that. Each worker [carries out](Open::carry_out) what it has decided and heard before it looks at
//! the epoch's first row. The links then follow, as rows.

use std::mem::take;
use std::ops::Range;

use crate::change::mix;
use crate::directory::PREFETCHED;
use crate::forest::{Tier, Unused};
use crate::graph::{Graph, Vertex};
use crate::ids::{Home, Slot};
use crate::look_up::Ring;
use crate::message::{Arrival, Message};
use crate::phase::{Context, Phase};
use crate::shard::Witness;

/// A tree of `size` vertices that a sweep passes moves with a chance of `(EFFORT / size)²`, if it shares just one account.
/// Any other would take edges along. A move spares the middles one edge, however many accounts it costs.
const EFFORT: u64 = 4;

/// So many trees are swept together.
const TREES: usize = 256;

/// A worker with more than so many steps' worth of vertices to free seals first, since both take much memory.
const FREED_WHILE_SEALING: usize = 64;

#[derive(Default)]
pub struct Open {
    /// The vertices and the trees that have yet to be looked at.
    emptied: Vec<Slot>,
    unswept: Range<u32>,
    /// What has been decided here: whether to close seams, which vertices to free, and which get another home.
    closes_seams: bool,
    unused: Vec<Slot>,
    moves: Vec<(Slot, Home)>,
    /// What it has heard: as an owner, as a new home, and of all its copies that have another home.
    departures: Vec<(u64, Option<Home>)>,
    arrivals: Vec<(u64, Ring)>,
    homes: Vec<(u64, Home)>,
    /// Whether the cluster's format has blank slots, and so whether the shard may give memory back.
    pub may_shrink: bool,
    /// Whether it is to, though nothing else may be left to carry out.
    shrinks: bool,
    /// What it has yet to give back. That comes last, since all else can use a slot again.
    given_back: Option<Unused>,
}

/// Takes up to so many from the end of a list, and shows them to `each`. Returns how many.
fn take_last<T>(list: &mut Vec<T>, most: usize, each: impl FnOnce(&[T])) -> usize {
    let rest = list.len().saturating_sub(most);
    each(&list[rest..]);
    list.drain(rest..).len()
}

impl Open {
    /// Whether the last epoch's journal may be sealed after this turn, and not before it.
    pub fn can_go_first(cx: &Context) -> bool {
        !cx.is_short_of_memory && cx.shard.emptied().len() <= FREED_WHILE_SEALING * cx.limits.step
    }

    pub fn has_any_to_carry_out(&self) -> bool {
        self.has_any_decided() || self.shrinks || self.given_back.is_some()
    }

    fn has_any_decided(&self) -> bool {
        let heard = self.departures.len() + self.arrivals.len() + self.homes.len();
        self.closes_seams || self.unused.len() + self.moves.len() + heard > 0
    }

    /// Does a step's worth of what has been decided, once the turn is over and the epoch has its journal. The vertices
    /// that get another home are added to `leaving`.
    pub fn carry_out(&mut self, cx: &mut Context, leaving: &mut Vec<Slot>) {
        let (shard, journal, mut room) = (&mut cx.shard, cx.history.journal(), cx.limits.step);
        if self.given_back.is_some() {
            self.given_back.take_if(|it| shard.give_back(it));
            return;
        }
        if take(&mut self.closes_seams) {
            shard.forest.close_seams(cx.limits.sweep, cx.epoch.0, journal);
        }
        room -= take_last(&mut self.unused, room, |slots| shard.free(slots, journal));
        room -= take_last(&mut self.moves, room, |moves| {
            shard.rehome_slots(moves, journal);
            leaving.extend(moves.iter().map(|it| it.0));
        });
        room -= take_last(&mut self.departures, room, |all| {
            for group in all.chunks(PREFETCHED) {
                let freed = group.iter().filter(|it| it.1.is_none());
                shard.directory.prefetch(group.iter().map(|it| it.0));
                shard.directory.prefetch_to_free(freed.map(|it| it.0));
                for &(account, home) in group {
                    journal.departure(account, shard.directory.leave(account, home));
                }
            }
        });
        take(&mut self.arrivals).into_iter().for_each(|it| journal.arrival(it.0, it.1));
        take_last(&mut self.homes, room, |homes| shard.rehome(homes, journal));
        if !self.has_any_decided() {
            let given_back = self.may_shrink.then(|| shard.shrink()).flatten();
            *self = Self { given_back, ..Self::default() };
        }
    }

    /// Offers a move to some more trees. Returns how many messages' worth that was.
    fn sweep(&mut self, cx: &mut Context, out: &mut Vec<Message>) -> usize {
        let (forest, mut members) = (&cx.shard.forest, Vec::new());
        let trees = self.unswept.by_ref().take(cx.limits.step.min(TREES));
        for tree in trees.map(|it| forest.tree(Tier::Lower, it)) {
            let is_lucky =
                || mix(tree.sum ^ cx.epoch.0) % u64::from(tree.size).pow(2) < EFFORT.pow(2);
            if tree.shared == 1 && tree.size <= cx.limits.moved && is_lucky() {
                members.push((0, tree.root));
            }
        }
        walk_together(forest.graph(), &mut members);
        members.sort_by_key(|it| it.0);
        members.iter().for_each(|it| cx.shard.prefetch_sharing(it.1));
        members.chunk_by(|a, b| a.0 == b.0).for_each(|it| self.offer_move(it, cx, out));
        1 + members.len()
    }

    /// Takes a tree's vertices, each with that tree.
    fn offer_move(&mut self, members: &[(u32, Slot)], cx: &mut Context, out: &mut Vec<Message>) {
        let (shard, graph) = (&cx.shard, cx.shard.forest.graph());
        let has_room = |home: &Home| cx.balance.has_room(*home);
        let neighbour = members.iter().find_map(|&(_, it)| match graph.at(it).home() {
            None => shard.ghosts(it).find(has_room),
            home => home.filter(has_room).filter(|_| shard.hubs.home(graph.at(it).id).is_none()),
        });
        let is_pinned = members.iter().any(|it| graph.at(it.1).is(Vertex::HUB));
        let Some(home) = neighbour.filter(|_| !is_pinned) else { return };
        let (ring, mut accounts) = (shard.ring_of_tree(members[0].0), Vec::new());
        for &(_, slot) in members {
            let vertex = cx.shard.forest.graph().at(slot);
            let (account, None) = (vertex.id, vertex.home()) else { continue };
            out.push(Message::Left { account, home: Some(home) });
            let others = cx.shard.ghosts(slot).filter(|&it| it != home);
            out.extend(others.map(|to| Message::Rehome { to, account, home }));
            accounts.push(account);
            self.moves.push((slot, home));
        }
        if !accounts.is_empty() {
            out.push(Message::Arrive(home, Box::new(Arrival { ring, accounts })));
        }
    }
}

/// Adds all the vertices below these roots, and gives each its tree. The trees are small, so only a walk over many at
/// once can fetch ahead.
fn walk_together(graph: &Graph, members: &mut Vec<(u32, Slot)>) {
    let mut done = 0;
    while done < members.len() {
        let group = done..members.len().min(done + PREFETCHED);
        members[group.clone()].iter().for_each(|it| graph.prefetch_vertex(it.1));
        members[group.clone()].iter().for_each(|it| graph.prefetch_list(it.1, 0));
        members[group.clone()].iter().for_each(|it| graph.prefetch_neighbours(it.1));
        done = group.end;
        for at in group {
            let slot = members[at].1;
            members[at].0 = graph.at(slot).tree;
            let children = graph.neighbours(slot).filter(|&it| graph.at(it).parent == slot);
            members.extend(children.map(|it| (0, it)));
        }
    }
}

impl Phase for Open {
    type Message = Message;

    /// A shard that the last epoch left alone is not swept, so that an idle job sends nothing.
    fn begin(&mut self, _: u32, cx: &mut Context, _: &mut Vec<Message>) {
        let counts = cx.shard.counts();
        self.emptied = cx.shard.begin_epoch();
        if counts.came + counts.went > 0 && !cx.is_short_of_memory {
            let (sweep, trees) = (cx.limits.sweep as u64, cx.shard.forest.trees(Tier::Lower).len());
            let bound = |turn: u64| (trees as u64 * turn / sweep) as u32;
            self.unswept = bound(cx.epoch.0 % sweep)..bound(cx.epoch.0 % sweep + 1);
            self.closes_seams = true;
        }
        self.shrinks = self.may_shrink && cx.shard.has_shrunk();
    }

    fn work(&mut self, cx: &mut Context, out: &mut Vec<Message>) -> Option<usize> {
        if !self.emptied.is_empty() {
            let give_up = |slots: &[Slot]| cx.shard.give_up(slots, &mut self.unused, out);
            return Some(take_last(&mut self.emptied, cx.limits.step.min(256), give_up));
        }
        (!self.unswept.is_empty()).then(|| self.sweep(cx, out))
    }

    fn handle(&mut self, messages: Vec<Message>, cx: &mut Context, _: &mut Vec<Message>) {
        let me = cx.shard.me();
        for message in messages {
            match message {
                Message::Left { account, home } => self.departures.push((account, home)),
                Message::Rehome { account, home, .. } => self.homes.push((account, home)),
                Message::Arrive(_, arrival) => {
                    self.arrivals.extend(arrival.accounts.iter().map(|&it| (it, arrival.ring)));
                    self.homes.extend(arrival.accounts.iter().map(|&it| (it, me)));
                }
                Message::Hub { account, home, .. } => cx.shard.hubs.set(account, home),
                _ => unreachable!("no row is on its way as an epoch opens"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use parking_lot::Mutex;
    use tidewater_dataflow::{Epoch, Scope, TestCluster, WorkerId};

    use crate::stage::NoStage;
    use crate::{Change, LINKS, Limits, Present, Reading, Stage, dataflow_with_stages};

    /// Notes, as epoch 2 opens, whether each worker's journal is still that of epoch 1.
    struct Peeking(Arc<Mutex<Vec<bool>>>);

    impl Stage for Peeking {
        type Row = ();
        type Message = WorkerId;
        type Note = WorkerId;

        fn survey(&mut self, graph: &mut Present, _: &mut Vec<WorkerId>) -> bool {
            if graph.epoch() == Epoch(2) {
                self.0.lock().push(!graph.pages_of_changes().is_empty());
            }
            false
        }

        fn begin_epoch(&mut self, _: Epoch) -> bool {
            false
        }

        fn start(&mut self, _: Vec<()>, _: &mut Present, _: &mut Vec<WorkerId>) {}

        fn begin(&mut self, _: u32, _: &mut Present, _: &mut Vec<WorkerId>) {}

        fn work(&mut self, _: &mut Present, _: &mut Vec<WorkerId>) -> Option<usize> {
            None
        }

        fn reads(_: &WorkerId) -> Option<Reading> {
            None
        }

        fn handle(&mut self, _: WorkerId, _: &mut Present, _: &mut Vec<WorkerId>) {}

        fn needs_next_round(&self) -> bool {
            false
        }
    }

    #[test]
    fn an_epoch_opens_before_a_long_journal_is_sealed_unless_memory_is_needed() {
        for (is_short, removed, opens_first) in
            [(false, 100, true), (true, 100, false), (false, 2000, false)]
        {
            let seen = Arc::<Mutex<Vec<bool>>>::default();
            let noted = seen.clone();
            let job = move |scope: &Scope| {
                let limits = Limits { step: 8, born: 1, ..Limits::default() };
                let stages = |_: &_| ((Peeking(noted.clone()), None), (NoStage, None));
                dataflow_with_stages(scope, limits, scope.input(LINKS), stages);
            };
            let mut run = TestCluster::new(job, 2, 4, 0).unwrap();
            run.set_short_of_memory(is_short);
            for (pairs, delta) in [(2000, 1), (removed, -1), (0, 1)] {
                let change = |it: u64| Change { from: 2 * it, to: 2 * it + 1, delta };
                run.feed(LINKS, &Vec::from_iter((0..pairs).map(change)));
                run.finish_epoch();
            }
            assert_eq!(*seen.lock(), [opens_first; 4], "{is_short}, {removed}");
        }
    }
}
