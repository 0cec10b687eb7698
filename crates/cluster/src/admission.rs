//! Admission control, which is the only place where the cluster pushes back on clients: a batch that
//! has been acknowledged is always computed.
//!
//! Each node decides by what it knows itself, and by the leader's verdict on the rest. It then
//! [reserves](reserve) room for the batch, which the ledger holds it to.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_ledger::{
    self as ledger, Availability, MAX_EPOCHS_AHEAD, NewBatch, NodeId, Objection, Resize, Room,
};

use crate::announce::Announcer;
use crate::checkpoint::{DiskSpace, UnsavedWork, is_ahead_of_its_pace};
use crate::context::Context;
use crate::execution::Runtime;
use crate::health::FailureDetector;
use crate::memory::Memory;
use crate::placement::fewest_members;
use crate::protocol::{Backpressure, Failure, HeartbeatReply, Shortage, limit_of};
use crate::timing::SHORTAGE_SHOWN;

/// The epochs after the open one may hold one part in this many of the room in memory, and on disk.
/// The open epoch does not wait for them, so they come out of the margin that the limit leaves.
const AHEAD_ONE_IN: u64 = 8;

/// Free memory is given back once less than this part of the limit is left.
const NEAR_THE_LIMIT_ONE_IN: u64 = 16;

/// By default, history that is not promised takes under this part of the budget of one of the fewest nodes.
const USUAL_HISTORY_ONE_IN: u64 = 5;

/// What a driver is to do with a batch, which it can know before reading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Read it, and [submit](crate::Node::submit) it.
    Take,
    /// Hold it, since this will pass by itself as the job works.
    Wait(Backpressure),
    /// Tell its sender.
    Refuse(Backpressure),
}

/// The last batch that did not fit in memory, unless one has fitted since.
#[derive(Default)]
pub(crate) struct LastShortage {
    unfit: Option<Unfit>,
    /// When the present run of such batches began, and its latest. It ends once that one fits, or is given up.
    /// It leaves out rows whose work would not fit even without history.
    run: Option<(Duration, Unfit)>,
}

#[derive(Clone, Copy)]
struct Unfit {
    shortage: Shortage,
    bytes: u64,
    at: Duration,
}

impl Verdict {
    /// Whether batches are to be held.
    pub fn is_wait(self) -> bool {
        matches!(self, Verdict::Wait(_))
    }

    /// Whether a batch must be read all the same, since it is taken if its rows only free memory.
    pub fn depends_on_rows(self) -> bool {
        matches!(self, Verdict::Refuse(Backpressure::Memory(it)) if Memory::may_free(it))
    }

    /// `checked` is what [`check`] says. If the open epoch `is_full`, the node must see which a batch names.
    pub(crate) fn of(
        cx: &Context,
        (checked, last): (Result<(), Backpressure>, &LastShortage),
        is_full: bool,
        news: &HeartbeatReply,
    ) -> Verdict {
        let lacks_room = |it: &Unfit| {
            cx.own_room(news).is_some_and(|room| cx.state().left_of(room) < it.bytes)
                && awaits_measurement(cx, news)
        };
        let unfit =
            || last.recent(cx).filter(lacks_room).map(|it| Backpressure::Memory(it.shortage));
        let will_pass = |why: &Backpressure| match why {
            _ if cx.state().builds().fence.is_some() => false,
            Backpressure::Memory(_) => awaits_measurement(cx, news),
            _ => why.is_transient(),
        };
        match (checked.err().or_else(unfit).filter(will_pass), checked) {
            (Some(why), _) => Verdict::Wait(why),
            (None, Err(why)) if !is_full => Verdict::Refuse(why),
            (None, _) => Verdict::Take,
        }
    }
}

impl LastShortage {
    /// Notes what became of the [reservation](reserve) for a batch of so many `bytes`.
    pub fn note(&mut self, cx: &Context, bytes: u64, reserved: &Result<(), Failure>) {
        match *reserved {
            Ok(()) => (self.unfit, self.run) = (None, self.run.filter(|it| it.1.bytes != bytes)),
            Err(
                Failure::Backpressure(Backpressure::Memory(shortage))
                | Failure::NoRoomToRework(shortage),
            ) => {
                let unfit = *self.unfit.insert(Unfit { shortage, bytes, at: cx.now });
                let is_rework = matches!(reserved, Err(Failure::NoRoomToRework(_)));
                if !is_rework || shortage.needed <= limit_of(shortage.budget) + most_history(cx) {
                    let run = self.run.filter(|it| it.1.is_recent(cx));
                    self.run = Some((run.map_or(cx.now, |it| it.0), unfit));
                }
            }
            Err(_) => {}
        }
    }

    /// Why it did not fit, if that was recent.
    pub fn reason(&self, cx: &Context) -> Option<Backpressure> {
        self.recent(cx).map(|it| Backpressure::Memory(it.shortage))
    }

    fn recent(&self, cx: &Context) -> Option<Unfit> {
        self.unfit.filter(|it| it.is_recent(cx))
    }

    /// Why a batch does not fit, if its sender has long been trying.
    pub fn lasting(&self, cx: &Context) -> Option<Backpressure> {
        let (since, latest) = self.run.filter(|it| it.1.is_recent(cx))?;
        (latest.at >= since + SHORTAGE_SHOWN).then_some(Backpressure::Memory(latest.shortage))
    }
}

impl Unfit {
    fn is_recent(&self, cx: &Context) -> bool {
        cx.now < self.at + SHORTAGE_SHOWN
    }
}

/// A generous guess at what a node would gain if history gave way.
fn most_history(cx: &Context) -> u64 {
    let chosen = cx.config.keep_bytes.unwrap_or(0) / u64::from(cx.fewest_nodes());
    chosen.clamp(cx.memory.budget() / USUAL_HISTORY_ONE_IN, cx.memory.budget())
}

fn awaits_measurement(cx: &Context, news: &HeartbeatReply) -> bool {
    cx.memory.knows() && cx.forecast().is_provisional(cx.smallest_budget(news).1)
}

/// Whether the process should give back its free memory, which the forecast takes for state. It should if
/// batches of up to so many `bytes` are being refused for want of it, or soon will be. A node that has no
/// forecast refuses them by the room of the others, and does not tell them so.
///
/// To give memory back slows the process, so it is not done for a load that has only got ahead of the workers.
pub(crate) fn may_lack_memory(
    cx: &Context,
    refusal: Option<Backpressure>,
    bytes: u64,
    news: &HeartbeatReply,
) -> bool {
    let limit = limit_of(cx.smallest_budget(news).1);
    let is_refusing = matches!(refusal, Some(Backpressure::Memory(_)))
        || news.room.is_some_and(|room| cx.state().left_of(room) < bytes);
    is_refusing && !awaits_measurement(cx, news)
        || cx.forecast().needed_already() > limit - limit / NEAR_THE_LIMIT_ONE_IN
}

/// Whether history that is not promised should give way. It is dropped only as an epoch begins, so that
/// must start before input is refused.
pub(crate) fn is_nearly_full(
    cx: &Context,
    refusal: Option<Backpressure>,
    news: &HeartbeatReply,
) -> bool {
    cx.memory.knows() && may_lack_memory(cx, refusal, 0, news)
}

/// Whether this node takes input now.
pub(crate) fn check(
    cx: &Context,
    announcer: &Announcer,
    unsaved: &UnsavedWork,
    runtime: Option<&Runtime>,
    news: &HeartbeatReply,
) -> Result<(), Backpressure> {
    let memory = cx.memory.status(cx.memory.decides(news.room.is_some()).then(|| cx.forecast()));
    if ledger_will_refuse(cx) {
        Ok(())
    } else if let Some(shortage) = Shortage::among(&[(cx.node(), memory)]) {
        Err(Backpressure::Memory(shortage))
    } else if let Some(why) = too_far_behind(cx, announcer, unsaved) {
        Err(why)
    } else if is_ahead_of_its_pace(cx, news) {
        Err(Backpressure::Unsaved)
    } else if runtime.is_some_and(|it| it.is_congested(cx)) && cx.generations().count() == 1 {
        Err(Backpressure::Backlog(cx.node()))
    } else {
        leaders_refusal(cx, news).map_or(Ok(()), Err)
    }
}

/// The leader's verdict, unless it is for want of memory, and this kind of batch may go further. A node that has no
/// forecast can tell that by the room which the others have left it.
fn leaders_refusal(cx: &Context, news: &HeartbeatReply) -> Option<Backpressure> {
    let is_excused = |shortage| match news.room.filter(|_| !cx.memory.knows()) {
        Some(room) => !cx.memory.impact.lapses && cx.state().left_of(room) > 0,
        None => cx.forecast().excuses(shortage),
    };
    news.backpressure.filter(|why| !matches!(*why, Backpressure::Memory(it) if is_excused(it)))
}

/// Whether the timer is to leave the open epoch open. Even an empty one costs a round of every worker,
/// so it waits whenever input waits for the job. Input that has been acknowledged never waits for it.
///
/// Nor does a checkpoint: one that is cut at the open epoch needs any backlog computed first.
pub(crate) fn holds_epoch_timer(
    cx: &Context,
    announcer: &Announcer,
    unsaved: &UnsavedWork,
) -> bool {
    let state = cx.state();
    let is_paced = unsaved.most_input(cx).is_some_and(|most| state.retained_batch_bytes() > most);
    (is_paced || too_far_behind(cx, announcer, unsaved).is_some())
        && state.batch_bytes_from(state.open_epoch()) == 0
}

/// Why a recovery would have too much to do if it were given more, if it would.
fn too_far_behind(
    cx: &Context,
    announcer: &Announcer,
    unsaved: &UnsavedWork,
) -> Option<Backpressure> {
    let behind = cx.state().open_epoch().0.saturating_sub(announcer.backlog_from(cx).0);
    if behind > cx.config.max_unannounced_epochs {
        Some(Backpressure::Unannounced(behind))
    } else {
        unsaved.holds_input(cx).then_some(Backpressure::Unsaved)
    }
}

/// Whether the job can tell what rows would take, by the state of this node's workers.
pub(crate) fn can_price(cx: &Context, runtime: Option<&Runtime>) -> bool {
    !cx.memory.reserve.is_unknown && runtime.is_some_and(|it| it.is_a_sample(cx))
}

/// Refuses a batch that may rework the state, unless the job has just priced it by that state as it is now.
pub(crate) fn check_priced(
    cx: &Context,
    runtime: Option<&Runtime>,
    batch: &NewBatch,
) -> Result<(), Failure> {
    let is_safe = batch.rows == 0
        || !cx.memory.impact.reworks
        || can_price(cx, runtime)
        || ledger_will_refuse(cx)
        || is_repeat(cx, batch)
        || cx.may_take_any_row();
    if is_safe { Ok(()) } else { Err(Failure::Unpriced(cx.node())) }
}

fn is_repeat(cx: &Context, batch: &NewBatch) -> bool {
    cx.state().used_id(&batch.input, &batch.producer, batch.sequence).is_some()
}

/// Gives `batch` the room that it must fit in when it commits, unless it does not fit even now.
/// `free_disk` is this node's.
pub(crate) fn reserve(
    cx: &Context,
    unsaved: &UnsavedWork,
    runtime: Option<&Runtime>,
    batch: &mut NewBatch,
    news: &HeartbeatReply,
    free_disk: Option<u64>,
) -> Result<(), Failure> {
    let (state, bytes) = (cx.state(), batch.payload.len() as u64);
    let ahead = batch.epoch.map_or(Some(0), |epoch| epoch.0.checked_sub(state.open_epoch().0));
    let room = news.room.filter(|_| !cx.memory.knows()).or_else(|| cx.own_room(news));
    let room = room.unwrap_or_else(|| state.room(u64::MAX));
    let is_unread = !cx.may_take_any_row() && !can_price(cx, runtime);
    let room = if is_unread { cx.for_unread(room) } else { room };
    let spare_disk =
        free_disk.map_or(u64::MAX, |free| free.saturating_sub(cx.ledger.kept_from_input(0)));
    let share = state.left_of(room).min(spare_disk) / AHEAD_ONE_IN;
    let share = share.min(unsaved.most_ahead(cx));
    // Its price holds only if no other such batch commits first.
    let needs_a_turn = cx.memory.impact.reworks && !cx.may_take_any_row();
    // Only its turn tells other nodes of a batch whose input is not declared to rework.
    let is_declared = cx.config.reworking_inputs.contains(&batch.input);
    let room = match needs_a_turn {
        true if !is_declared || cx.memory.is_offer_dear(cx.fewest_holders()) => {
            room.alone(state.turns_taken())
        }
        true => room.in_turn(state.turns_taken()),
        false => room,
    };
    batch.room = (batch.rows > 0).then(|| room.with_ahead_at_most(share));
    if ledger_will_refuse(cx) || ahead.is_none_or(|ahead| ahead > MAX_EPOCHS_AHEAD) {
        return Ok(());
    }
    if let Some(Backpressure::Memory(shortage)) = leaders_refusal(cx, news)
        && batch.rows > 0
        && !is_repeat(cx, batch)
    {
        return Err(Failure::NoRoomToRework(shortage));
    }
    let Err(refusal) = state.check_room(batch) else { return Ok(()) };
    if is_repeat(cx, batch) {
        return Ok(());
    }
    let (forecast, (node, budget)) = (cx.forecast(), cx.smallest_budget(news));
    let most = forecast.at_best().room(budget);
    Err(match refusal {
        _ if bytes > most => Failure::TooLarge { bytes, most },
        ledger::Failure::NoRoom if is_unread => Failure::Unpriced(cx.node()),
        ledger::Failure::NoRoom if cx.memory.decides(news.room.is_some()) => {
            let shortage = Shortage { node, budget, needed: forecast.needed(bytes) };
            match bytes <= forecast.unreserved().room(budget) && !awaits_measurement(cx, news) {
                true => Failure::NoRoomToRework(shortage),
                false => Failure::Backpressure(Backpressure::Memory(shortage)),
            }
        }
        _ => Failure::Ledger(refusal),
    })
}

/// Refuses to give up nodes whose memory the job needs. Those that are down give none, and to remove
/// them may be the only way to make room on the disks. But it also shrinks the homes of several replicas, so that may
/// have to wait until there are fewer.
pub(crate) fn vet(cx: &Context, resize: &Resize, news: &HeartbeatReply) -> Result<(), Objection> {
    let (membership, reachable) = (cx.state().membership(), cx.ledger.reachable());
    let added = resize.add.iter().map(|&(node, _)| node);
    let mut remaining = BTreeSet::from_iter(membership.target_nodes().chain(added));
    remaining.retain(|node| !resize.remove.contains(node));
    let fewest = fewest_members(remaining.len() as u32, &cx.config);
    let needed = cx.memory.forecast(cx.state(), fewest).needed(0);
    let limit = limit_of(cx.smallest_budget(news).1);
    if fewest >= cx.fewest_nodes() || needed <= limit {
        Ok(())
    } else if fewest <= remaining.len() as u32 / 2 {
        Err(Objection::TooManyReplicas { needed, limit })
    } else if resize.remove.iter().any(|node| reachable.contains(node)) {
        Err(Objection::TooLittleMemory { needed, limit })
    } else {
        Ok(())
    }
}

/// Refuses to add nodes if one restored machine could then fork the cluster. This is judged before the
/// change is proposed, and not as it is applied, since old logs hold such growths.
pub(crate) fn vet_growth(cx: &Context, resize: &Resize) -> Result<(), Objection> {
    let (membership, reachable) = (cx.state().membership(), cx.ledger.reachable());
    let is_growth = resize.add.iter().any(|(node, _)| node.0 >= membership.ids());
    // A ledger that is not ready refuses every change, and its state may be old.
    if !is_growth || cx.ledger.availability() != Availability::Ready {
        return Ok(());
    }
    // To remove a node is to say that it is gone for good.
    let is_away = |node| !reachable.contains(&node) && !resize.remove.contains(&node);
    match membership.unsafe_to_grow_without(is_away).as_deref() {
        None => Ok(()),
        Some([]) => Err(Objection::LoneNode),
        Some(&[node, ..]) => Err(Objection::MemberAway(node)),
    }
}

/// If so, it has the better reason.
fn ledger_will_refuse(cx: &Context) -> bool {
    cx.ledger.availability() != Availability::Ready || cx.state().unreadable_blobs() > 0
}

/// The leader's news of the budget that decides, if they are not all the same.
pub(crate) fn smallest_budget(cx: &Context, detector: &FailureDetector) -> Option<(NodeId, u64)> {
    let budgets = || detector.heartbeats().map(|(node, it)| (node, it.memory.budget));
    let voters = budgets().filter(|&(node, _)| cx.state().membership().is_voter(node));
    voters.min_by_key(|it| it.1).filter(|smallest| budgets().any(|it| it.1 > smallest.1))
}

/// The leader's news of the room, if any node has no forecast of its own.
pub(crate) fn least_room(cx: &Context, detector: &FailureDetector) -> Option<Room> {
    let rooms = || detector.heartbeats().map(|(_, heartbeat)| heartbeat.room);
    let least = rooms().flatten().min_by_key(|&room| cx.state().left_of(room));
    least.filter(|_| rooms().any(|room| room.is_none()))
}

/// The leader's news of memory that is short, if only for input that builds up the job's standing reserve.
pub(crate) fn shortage(cx: &Context, detector: &FailureDetector) -> Option<Shortage> {
    let voters = detector.heartbeats().filter(|&(node, _)| cx.state().membership().is_voter(node));
    Shortage::among(&Vec::from_iter(voters.map(|(node, heartbeat)| (node, heartbeat.memory))))
}

/// The leader's verdict on all input. `congested` has one congested member of each generation that has any.
pub(crate) fn verdict(
    cx: &Context,
    detector: &FailureDetector,
    space: &DiskSpace,
    cannot_checkpoint: bool,
    congested: &[NodeId],
) -> Option<Backpressure> {
    if !space.has_room_for_input(cx) || (cannot_checkpoint && space.is_last_chance_to_shrink(cx)) {
        Some(Backpressure::Disk)
    } else if let Some(shortage) = shortage(cx, detector).filter(|&it| !cx.forecast().excuses(it)) {
        Some(Backpressure::Memory(shortage))
    } else {
        // A congested replica holds back no input while another keeps up.
        let is_everywhere = congested.len() == cx.generations().count();
        congested.first().filter(|_| is_everywhere).copied().map(Backpressure::Backlog)
    }
}
