//! Decides whether a slow machine is worth a new generation to be rid of.
//!
//! A slow network is a fault, and seldom passes by itself. A machine that is short of processor time
//! often recovers within a minute, and may not be the cause of slow epochs at all. So that one is
//! borne until it has cost as much time as starting again would.
//!
//! While another replica keeps up, clients lose nothing by a slow one, and would lose much by its
//! restore. It is left alone for as long as it keeps up too, and could take over.

use std::time::Duration;

use tidewater_ledger::{GenerationRecord, NodeId};

use crate::announce::announcer::Announcer;
use crate::checkpoint::schedule::{LONG_REPLAY, bulk_replay_time, recovery_time};
use crate::context::Context;
use crate::placement::plan::Plan;
use crate::protocol::heartbeat::SeatReport;

/// The slow epochs in a row after which a straggler is looked for.
const SLOW_EPOCHS: u32 = 3;
/// A generation that costs no more than this may be started on a likely guess.
const CHEAP_RECOVERY: Duration = Duration::from_secs(5);

/// What is known of one member of a generation.
pub(crate) struct Suspect<'a> {
    pub node: NodeId,
    pub seat: Option<&'a SeatReport>,
    pub lagging_for: Option<Duration>,
    /// Its round trips have for a while been so long that no epoch could be on time.
    pub is_choked: bool,
    /// Its round trips are long, and not for want of processor time.
    pub has_slow_network: bool,
    pub is_very_far: bool,
}

pub(crate) fn find(
    cx: &Context,
    announcer: &Announcer,
    record: &GenerationRecord,
    suspects: &[Suspect],
) -> Option<NodeId> {
    // While a bulk load has no checkpoint behind it, starting again would cost more than it saves.
    if bulk_replay_time(cx) > LONG_REPLAY {
        return None;
    }
    let seats = suspects.iter().filter_map(|suspect| suspect.seat);
    let mut holdups = seats.clone().filter_map(|seat| seat.holdup.as_ref());
    let is_covered = announcer.is_covered(cx, record.generation);
    if is_covered && announcer.keeps_up(cx, record) {
        return None;
    }
    let patience =
        if is_covered { cx.config.failure_timeout * 4 } else { cx.config.failure_timeout * 3 / 4 };
    let has_lagged = |it: &Suspect| it.lagging_for >= Some(patience);
    let cost = recovery_time(cx, announcer, record.members.len());
    // Behind a choked link, three epochs would take many seconds to go by. A link that was slow
    // already has very likely just been choked, and its round trips take a while to show that.
    let is_cheap_to_lose =
        |it: &Suspect| it.has_slow_network && has_lagged(it) && cost <= CHEAP_RECOVERY;
    let is_choked =
        |it: &&Suspect| (it.is_choked && (!is_covered || has_lagged(it))) || is_cheap_to_lose(it);
    if let Some(choked) = suspects.iter().find(is_choked)
        && holdups.any(|holdup| holdup.epoch >= Plan::of(record).live_from)
    {
        return Some(choked.node);
    }
    // The next checkpoint is likely to choke such a link, and by then a replay will be longer.
    let is_doomed = |it: &&Suspect| it.is_very_far && is_cheap_to_lose(it) && !is_covered;
    if let Some(doomed) = suspects.iter().find(is_doomed) {
        return Some(doomed.node);
    }
    let slow_seats = seats.filter(|seat| seat.slow_epochs >= SLOW_EPOCHS);
    let overrun = Duration::from_millis(slow_seats.map(|seat| seat.overrun_millis).max()?);
    // A replica that is only slow is better than none.
    let is_needed = cx.generations().any(|other| is_starting(other, record, announcer));
    let culprits =
        suspects.iter().filter(|it| has_lagged(it) && (it.has_slow_network || overrun >= cost));
    culprits.max_by_key(|suspect| suspect.lagging_for).filter(|_| !is_needed).map(|it| it.node)
}

/// Whether `other` is another replica that has yet to replay as far as its own beginning.
fn is_starting(other: &GenerationRecord, ours: &GenerationRecord, announcer: &Announcer) -> bool {
    other.generation != ours.generation
        && announcer.unfinished_in(other) <= Plan::of(other).live_from
}
