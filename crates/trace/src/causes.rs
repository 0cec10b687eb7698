//! Infers what each event was waiting for.
//!
//! Only a message's two ends are linked in a trace. Within a node, the cause of an event is taken to be the
//! last thing to end of those that could have caused it. That is exact when a node waits for one thing at
//! a time, as in the ledger. In a flood of records it may follow one that arrived later than the one that
//! mattered, and so show more hops, and shorter waits, than there were.

use crate::event::{Event, Kind};
use crate::merged::Merged;

/// A thread that has been woken goes on taking its inputs for about so many microseconds.
const INTAKE_MICROS: u64 = 20;

/// The turn or the flush in which a node did this, if it was in one.
pub(crate) fn occasion<'a>(merged: &Merged<'a>, node: u64, event: &Event) -> Option<Event<'a>> {
    let kind = match (event.kind, event.label) {
        (Kind::Sent, "records" | "report" | "advance") => Kind::Flush,
        (Kind::Mark, "complete") | (Kind::Step | Kind::Request, _) => return None,
        _ => Kind::Turn,
    };
    let at = asked_at(event);
    merged.before(node, at).find(|it| it.kind == kind).filter(|it| it.end() >= at).copied()
}

/// When the control thread asked for a task, or else when the event began.
pub(crate) fn asked_at(event: &Event) -> u64 {
    if event.kind == Kind::Task { event.at.saturating_sub(event.waited) } else { event.at }
}

/// From when others could act on an event. A message wakes them before it has been passed on.
pub(crate) fn ready_at(event: &Event) -> u64 {
    if event.kind == Kind::Received { event.at } else { event.end() }
}

/// The event on the same node that this one was waiting for.
pub(crate) fn cause<'a>(
    merged: &Merged<'a>,
    digest: Option<Digest<'a>>,
    node: u64,
    event: &Event,
) -> Option<Event<'a>> {
    let began = occasion(merged, node, event).map_or(event.at, |it| it.at + INTAKE_MICROS);
    // In the course of its turn, the control thread dates a disk's answer, and looks for a complete epoch.
    let is_seen_late = |it: &Event| it.kind == Kind::Disk || it.label == "complete";
    let is_in_time = |it: &Event| ready_at(it) <= if is_seen_late(it) { event.at } else { began };
    let last = |may_cause: &dyn Fn(&Event) -> bool| {
        let earlier = merged.before(node, asked_at(event).checked_sub(1)?);
        earlier.filter(|it| is_in_time(it) && may_cause(it)).max_by_key(|it| ready_at(it)).copied()
    };
    let digest = digest.filter(|it| it.arrival.at < event.at);
    let is_likely =
        |it: &Event| may_cause(it, event, merged.epoch) && digest.is_none_or(|d| d.leads_to(it));
    let is_entry =
        |it: &Event| (event.label, it.kind, it.label) == ("log", Kind::Received, "append");
    (last(&|it| is_passed_on(it, event) || is_entry(it)).or_else(|| last(&is_likely)))
        .or(digest.filter(|it| it.leader == node).map(|it| it.arrival))
}

/// The arrival of an epoch's first digest at the leader. Other entries are in the log around it, and a path
/// that followed those would miss the epoch's computation.
#[derive(Clone, Copy)]
pub(crate) struct Digest<'a> {
    leader: u64,
    arrival: Event<'a>,
    /// The log entry that holds it.
    index: u64,
}

impl<'a> Digest<'a> {
    pub fn find(merged: &Merged<'a>) -> Option<Self> {
        // A trace names today's root, which may have replaced the epoch's. That proposed the digest, unless it led.
        let is_proposal = |it: &Event| (it.kind, it.label) == (Kind::Sent, "propose digest");
        let is_root = |&(node, _): &(u64, _)| {
            let is_led = |it: &Event| (it.kind, it.label) == (Kind::Received, "append");
            let events = || merged.events[&node].iter();
            events().any(is_proposal)
                || (merged.roots.get(&node) == Some(&node) && !events().any(is_led))
        };
        let (root, complete) = merged.marks("complete").into_iter().find(is_root)?;
        let is_sent = |it: &Event| (it.kind, it.label) == (Kind::Received, "propose digest");
        let sent =
            merged.all().filter(|(_, it)| is_sent(it) && it.peer == root && it.at > complete.at);
        let (leader, &arrival) = sent.min_by_key(|it| it.1.at).unwrap_or((root, complete));
        let is_entry = |it: &&Event| it.label == "logged" && it.at >= arrival.at;
        Some(Digest { leader, arrival, index: merged.events[&leader].iter().find(is_entry)?.index })
    }

    /// Whether an event can lie between this arrival and the announcement.
    fn leads_to(&self, event: &Event) -> bool {
        event.at >= self.arrival.at
            && match event.label {
                "append" | "appended" | "commit" | "heartbeat" => event.index >= self.index,
                label => label == "log",
            }
    }
}

/// Whether a relay sent one because it had received the other.
fn is_passed_on(received: &Event, sent: &Event) -> bool {
    (received.kind, sent.kind) == (Kind::Received, Kind::Sent)
        && (received.label, received.index) == (sent.label, sent.index)
        && ["append", "commit", "heartbeat", "store", "forecast"].contains(&sent.label)
}

fn may_cause(cause: &Event, event: &Event, epoch: u64) -> bool {
    let is = |kind, labels: &[&str]| cause.kind == kind && labels.contains(&cause.label);
    let heard = |labels| is(Kind::Received, labels) && cause.lane != Event::BULK_LANE;
    let marked = |labels| is(Kind::Mark, labels) && cause.epoch <= epoch;
    let is_input = marked(&["fed", "cut off", "batch fed"]);
    let is_step = cause.kind == Kind::Step && cause.epoch <= epoch;
    let is_stored = heard(&["stored"]) || is(Kind::Disk, &["fragment"]);
    let is_alike = is(Kind::Received, &[event.label]) && cause.index == event.index;
    let is_news = heard(&["append", "commit", "heartbeat", "appended"]) || is(Kind::Disk, &["log"]);
    let is_proposal = heard(&["propose digest", "propose batch", "propose close"])
        || is(Kind::Request, &["close"])
        || marked(&["complete"])
        || is_stored;
    match (event.kind, event.label) {
        (Kind::Step, _) => cause.kind == Kind::Step || is_input || heard(&["records", "advance"]),
        (Kind::Sent, "records") => (is_step && cause.sent > 0) || heard(&["records"]),
        (Kind::Sent, "report") => is_step || is_input || heard(&["report"]),
        (_, "advance" | "complete") => is_step || is_input || heard(&["report", "advance"]),
        (Kind::Mark, "announced") => is_news,
        (Kind::Mark, "fed" | "cut off" | "batch fed") => {
            is_news || heard(&["pushed", "forecast"]) || is(Kind::Task, &["coding"])
        }
        (Kind::Sent, "append" | "commit" | "heartbeat") | (Kind::Disk, "log") => {
            is_news || is_proposal
        }
        (Kind::Sent, "appended") => heard(&["appended"]) || is(Kind::Disk, &["log"]),
        (Kind::Sent, "propose digest") => is_alike || marked(&["complete"]),
        (Kind::Sent, "propose close") => is_alike || is(Kind::Request, &["close"]),
        (Kind::Sent, "propose batch") => is_alike || is_stored,
        (Kind::Sent, "stored") => is_alike || is(Kind::Disk, &["fragment"]),
        (Kind::Disk, "fragment") => heard(&["store"]) || is(Kind::Task, &["coding"]),
        (Kind::Sent, "store" | "pushed" | "storing") => is_alike || is(Kind::Task, &["coding"]),
        (Kind::Sent, "forecast") => is_proposal || heard(&["storing"]),
        (Kind::Sent, "fetched") => heard(&["fetch"]),
        (Kind::Sent, "fetch") => is_news,
        (Kind::Task, _) | (Kind::Sent, "forward") => {
            is(Kind::Request, &["parse"]) || heard(&["forward", "fetched", "pushed"])
        }
        (Kind::Request, "parse") => is(Kind::Request, &["upload"]),
        (Kind::Request, "upload") => is(Kind::Request, &["admit"]),
        _ => false,
    }
}
