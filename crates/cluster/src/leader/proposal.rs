//! The next thing that the leader asks of the ledger: a generation, a checkpoint, or nothing.

use std::time::Duration;

use tidewater_ledger::{Cut, GenerationRecord, Ledger, NewGeneration, Ticket};
use tidewater_progress::{Epoch, Generation};

use super::pending_change::PendingChange;
use super::seating::Seating;
use super::situation::Situation;
use crate::checkpoint::{Demand, Save, Scheduler, generation_to_limit, replay_cuts};
use crate::placement::{Cause, Change, Plan, Survey};
use crate::protocol::HeartbeatReply;

pub(super) enum Proposal {
    StartGeneration(NewGeneration),
    StartSaver(NewGeneration),
    StartWithCuts(NewGeneration, Vec<Epoch>),
    StartShadow(NewGeneration),
    CutEarlier(NewGeneration),
    CutLate(Cut),
    Plan(Save),
    LimitLookahead(Option<Generation>),
    Trim(Epoch),
    Withdraw(Cut, &'static str),
}

/// What the leader has decided about a checkpoint, for a log.
#[derive(Clone, Debug)]
pub struct CutDecision {
    /// What and why, for people.
    pub text: String,
    /// Whether it is one of the increments that follow each other all day.
    pub is_routine: bool,
}

impl Proposal {
    /// A generation that is started to save has the reason in its own record.
    pub fn decision(&self, Situation { cx, unsaved, .. }: Situation) -> Option<CutDecision> {
        let what = match self {
            Proposal::Plan(Save::Increment { generation, segments }) => {
                format!("generation {generation} is to save an increment with {segments} images")
            }
            Proposal::Plan(Save::Full(generation, why)) => {
                format!("generation {generation} is to save in full, since {why}")
            }
            Proposal::CutLate(Cut { generation, epoch }) => {
                format!("generation {generation} is to save epoch {epoch}, since no close has come")
            }
            Proposal::Withdraw(Cut { generation, epoch }, why) => {
                format!("generation {generation} is not to save epoch {epoch}, since {why}")
            }
            _ => return None,
        };
        let (first, open) = (cx.state().first_epoch(), cx.state().open_epoch());
        let percent = 100.0 * unsaved.share_of_limit();
        Some(CutDecision {
            text: format!(
                "{what}; epochs {first} to {open} are unsaved, which is {percent:.0}% of the limit"
            ),
            is_routine: matches!(self, Proposal::Plan(Save::Increment { .. }))
                && !unsaved.is_pressed(),
        })
    }

    pub fn submit(self, ledger: &mut Ledger, now: Duration) -> Ticket {
        match self {
            Proposal::StartGeneration(new) => ledger.start_generation(new, now),
            Proposal::StartSaver(new) => ledger.start_saver(new, now),
            Proposal::StartWithCuts(new, cuts) => ledger.start_with_cuts(new, cuts, now),
            Proposal::StartShadow(new) => ledger.start_shadow(new, now),
            Proposal::CutEarlier(new) => ledger.cut_earlier(new, now),
            Proposal::CutLate(cut) => ledger.cut_late(cut, now),
            Proposal::Plan(Save::Full(generation, _)) => ledger.plan_checkpoint(generation, now),
            Proposal::Plan(Save::Increment { generation, segments }) => {
                ledger.plan_increment(generation, segments, now)
            }
            Proposal::LimitLookahead(generation) => ledger.limit_lookahead(generation, now),
            Proposal::Trim(end) => ledger.trim_before(end, now),
            Proposal::Withdraw(cut, _) => ledger.abandon_checkpoint(cut, now),
        }
    }
}

/// `change` is what the planner wants, and `evidence` is against the straggler, if there is one.
pub(super) fn next(
    situation: Situation,
    survey: &Survey,
    change: Option<(Change, &PendingChange)>,
    evidence: Option<String>,
    scheduler: &Scheduler,
    news: &HeartbeatReply,
) -> Option<Proposal> {
    let cx = situation.cx;
    let restart = restart_to_save(situation, scheduler, news);
    let stuck = restart.as_ref().map(|it| it.saver);
    // Nodes that are leaving may join no generation, so their workers must move before any can save.
    let is_leaving = |saver: &GenerationRecord| {
        !saver.members.iter().all(|it| cx.state().membership().is_voter(it.node))
    };
    let waiting = change.as_ref().map(|&(_, pending)| pending);
    if let Some((change, pending)) = change
        && (stuck.is_some_and(is_leaving) || pending.is_due(situation, survey))
    {
        let saves = must_save_first(situation, survey, scheduler, change.replica, news);
        let first = survey.mixed.as_ref().zip(change.members.first());
        let is_shadow = first.is_some_and(|(mixed, first)| mixed.aside.contains(&first.node));
        let cuts = replay_cuts(cx, change.replica);
        let can_inherit = |it: &&GenerationRecord| {
            it.replica != change.replica && !survey.is_broken(it.replica) && !is_leaving(it)
        };
        if change.members.is_empty()
            && !cuts.is_empty()
            && !survey.has_unreadable
            && let Some(heir) = cx.generations().find(can_inherit)
            && let Some(proposal) = pass_on_cuts(situation, heir, &cuts)
        {
            return Some(proposal);
        }
        let seating = pending.seating().unwrap_or_else(|| Seating::of(&change, situation));
        let new = new_generation(situation, change, seating, evidence);
        return Some(match cuts.is_empty() {
            _ if is_shadow => Proposal::StartShadow(new),
            false => Proposal::StartWithCuts(new, cuts),
            true if saves => Proposal::StartSaver(new),
            true => Proposal::StartGeneration(new),
        });
    }
    if let Some(Restart { saver, purpose, start }) = restart
        && !survey.is_broken(saver.replica)
        && !is_leaving(saver)
    {
        return Some(start(on_the_same_nodes(situation, saver, purpose)));
    }
    next_for_checkpoints(situation, scheduler, waiting)
}

fn on_the_same_nodes(
    situation: Situation,
    saver: &GenerationRecord,
    purpose: &str,
) -> NewGeneration {
    let change = Change {
        replica: saver.replica,
        members: saver.members.clone(),
        spares: Vec::new(),
        is_urgent: true,
        is_awaited: false,
        blamed: Vec::new(),
        reason: format!("saving the closed epochs, {purpose}"),
    };
    let seating = Seating::of(&change, situation);
    new_generation(situation, change, seating, None)
}

/// The next step in giving `heir` the `cuts` of a long replay whose saver is about to be retired. It must
/// start again for that, which is not worth it once it has passed them all.
fn pass_on_cuts(situation: Situation, heir: &GenerationRecord, cuts: &[Epoch]) -> Option<Proposal> {
    let state = situation.cx.state();
    let can_plan = state.unsaved_bulk_load().is_none() && state.builds().fence.is_none();
    if !can_plan || situation.announcer.unfinished_in(heir) > *cuts.last()? {
        return None;
    }
    let pending = state.pending_checkpoint().map(|it| it.cut());
    Some(match pending.filter(|cut| cut.generation != heir.generation) {
        Some(cut) => Proposal::Withdraw(cut, "its replica is being stopped"),
        None => {
            let new = on_the_same_nodes(situation, heir, "for a replica that has stopped");
            Proposal::StartWithCuts(new, cuts.to_vec())
        }
    })
}

/// A generation that is to give way to one on the same nodes, since it cannot make the cut that is needed.
struct Restart<'a> {
    saver: &'a GenerationRecord,
    purpose: &'static str,
    start: fn(NewGeneration) -> Proposal,
}

fn restart_to_save<'a>(
    situation: Situation<'a>,
    scheduler: &Scheduler,
    news: &HeartbeatReply,
) -> Option<Restart<'a>> {
    let cx = situation.cx;
    let for_room = "to make room on the disks";
    let (saver, purpose, start): (_, _, fn(_) -> _) = if let Some(it) = scheduler.stuck_handover(cx)
    {
        (it, "for the next build", Proposal::StartGeneration)
    } else if let Some(it) = scheduler.unable_to_extend(cx) {
        (it, for_room, Proposal::StartGeneration)
    } else {
        let is_for_room = situation.input_waits_for_room(news);
        let at_limit_since = situation.unsaved.awaits_close_since(cx).filter(|_| !is_for_room);
        let it = scheduler.stuck_saver(cx, at_limit_since);
        let it = it.filter(|_| situation.awaits_close_in_vain(news))?;
        (it, if is_for_room { for_room } else { "since no close has come" }, Proposal::CutEarlier)
    };
    Some(Restart { saver, purpose, start })
}

/// A `change` may be waiting for a checkpoint.
fn next_for_checkpoints(
    situation: Situation,
    scheduler: &Scheduler,
    change: Option<&PendingChange>,
) -> Option<Proposal> {
    let Situation { cx, announcer, unsaved, detector, space } = situation;
    let unwanted = [
        (scheduler.unreachable_cut(cx, announcer), "it may be unable to read its input"),
        (scheduler.cut_of_a_laggard(cx, announcer), "another replica can save sooner"),
        (scheduler.oversized_cut(cx), "only an increment fits on the disks"),
    ];
    if let Some((cut, why)) = unwanted.into_iter().find_map(|(cut, why)| Some((cut?, why))) {
        return Some(Proposal::Withdraw(cut, why));
    }
    let offer = (cx.generations().filter_map(|record| detector.offered_cut(record)))
        .find(|&cut| cx.state().checkpoints().can_cut_late(cut));
    if let Some(cut) = offer.filter(|_| situation.has_room_to_save()) {
        return Some(Proposal::CutLate(cut));
    }
    let limited = generation_to_limit(cx, announcer, unsaved);
    if limited != cx.state().checkpoints().limited() {
        return Some(Proposal::LimitLookahead(limited));
    }
    let has_replayed = |it: &GenerationRecord| Plan::of(it).live_from > cx.state().first_epoch();
    let follows_long_replay = unsaved.is_due(cx) && cx.generations().all(has_replayed);
    let demand = Demand {
        is_to_be_short: follows_long_replay
            || change.is_some_and(|it| it.awaits_short_increment(situation)),
        unsaved: unsaved.after_closes(None),
        has_kept_workers_busy: unsaved.has_kept_workers_busy(cx),
        is_wanted: change.is_some_and(|it| it.awaits_checkpoint(situation))
            || unsaved.is_due(cx)
            || space.copies_await_trimming(cx),
        is_refused_by_disks: situation.is_refused_by_disks(),
        needs_unsaved_epochs: detector.heartbeats().any(|(_, it)| it.prepares_upgrade),
    };
    scheduler.next(cx, announcer, space, demand).map(Proposal::Plan)
}

/// Whether the next generation of `replica` is to save the last closed epoch as soon as it has replayed it.
fn must_save_first(
    situation: Situation,
    survey: &Survey,
    scheduler: &Scheduler,
    replica: u32,
    news: &HeartbeatReply,
) -> bool {
    let Situation { cx, announcer, unsaved, space, .. } = situation;
    // Such a save is full unless it takes an increment's place. One more epoch costs far less than that.
    let would_be_needlessly_full = scheduler.prefers_increment(cx, announcer, space)
        && !cx.state().pending_checkpoint().is_some_and(|it| it.is_increment());
    // With a cut at the open epoch, each failure would add another epoch to replay. But a sound replica
    // has less to do before it can save.
    let is_overdue = unsaved.is_at_limit()
        && !would_be_needlessly_full
        && cx.generations().all(|it| it.replica == replica || survey.is_broken(it.replica))
        && situation.has_room_to_save();
    // A checkpoint that needs no close must not give way to one that does, while input waits.
    let saver = cx.state().checkpoints().closed_cut().and_then(|cut| cx.generation(cut.generation));
    let interrupts = saver.is_some_and(|it| it.replica == replica);
    // But a full save that no longer fits would fail, and leave its generation unable to save an increment.
    let would_be_too_large = scheduler.only_increments_fit()
        && !cx.state().pending_checkpoint().is_some_and(|it| it.is_increment());
    is_overdue || (interrupts && situation.input_waits_for_room(news) && !would_be_too_large)
}

/// `evidence` is against the straggler, if there is one.
fn new_generation(
    Situation { cx, unsaved, .. }: Situation,
    change: Change,
    Seating { members, slow_nodes, holders, .. }: Seating,
    evidence: Option<String>,
) -> NewGeneration {
    let Change { replica, blamed, mut reason, .. } = change;
    if let (Some((_, Cause::Slow)), Some(evidence)) = (blamed.first(), evidence) {
        reason = format!("{reason}: {evidence}");
    }
    let (live_from, has_too_much_to_replay) = (cx.state().open_epoch(), unsaved.is_at_limit());
    NewGeneration {
        replica,
        replaces: cx.state().generation(replica).map(|record| record.generation),
        members,
        plan: Plan { live_from, blamed, reason, slow_nodes, has_too_much_to_replay, holders }
            .encode(),
    }
}
