//! An epoch's critical path: the chain of causes from its last input to its announcement.

use std::fmt;

use crate::causes::{Digest, asked_at, cause, occasion, ready_at};
use crate::event::{Event, Kind};
use crate::merged::Merged;

/// Ends a walk that errors in the clocks have sent round in a circle.
const MOST_LINKS: usize = 20_000;

/// How a stretch of the path was spent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spent {
    /// A thread was working on it.
    Computing,
    /// A thread had begun, and had lost its core or was waiting for a lock.
    Descheduled,
    /// It was waiting for a thread or a socket.
    Queued,
    /// It was being held back on purpose, to share a packet or a log entry.
    Resting,
    /// It was between one node's socket and another's.
    InFlight,
    /// It was waiting for the disk.
    Syncing,
}

impl Spent {
    /// Every way, in the order of a report's columns.
    pub const ALL: [Spent; 6] = {
        use Spent::*;
        [Computing, Descheduled, Queued, Resting, InFlight, Syncing]
    };
}

impl fmt::Display for Spent {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(
            ["computing", "descheduled", "queued", "resting", "in flight", "syncing"]
                [*self as usize],
        )
    }
}

/// One event on the path, with all the time since the one before it.
#[derive(Clone, Debug)]
pub struct Link<'a> {
    /// Where it happened. For a message, that is its sender.
    pub node: u64,
    /// The event.
    pub event: Event<'a>,
    /// When the next could act on it.
    pub end: u64,
    /// Microseconds, indexed by [`Spent`].
    pub spent: [u64; Spent::ALL.len()],
}

/// Walks back in time, and accounts for every microsecond once.
struct Walk<'a> {
    now: u64,
    links: Vec<Link<'a>>,
}

impl Walk<'_> {
    fn back_to(&mut self, time: u64, spent: Spent) {
        let link = self.links.last_mut().expect("a walk begins with a link");
        link.spent[spent as usize] += self.now.saturating_sub(time);
        self.now = self.now.min(time);
    }

    /// Goes back over the event itself, or as much of it as the path has.
    fn cross(&mut self, event: &Event) {
        if matches!(event.kind, Kind::Step | Kind::Task) {
            self.back_to(event.at.saturating_add(event.cpu), Spent::Descheduled);
        }
        let spent = match (event.kind, event.label) {
            (Kind::Disk, _) => Spent::Syncing,
            (Kind::Request, "upload") => Spent::InFlight,
            (Kind::Sent, _) | (Kind::Request, "admit") => Spent::Queued,
            _ => Spent::Computing,
        };
        self.back_to(event.at, spent);
        self.back_to(asked_at(event), Spent::Queued);
    }

    /// Goes back from the receipt of a message to when it was written.
    fn fly(&mut self, merged: &Merged, (sender, sent): (u64, &Event), received: &Event) {
        let mut woken = merged.before(sent.peer, received.at).take_while(|it| it.at > sent.at);
        if let Some(woken) = woken.find(|it| (it.kind, it.label) == (Kind::Machine, "peers")) {
            self.back_to(woken.at, Spent::InFlight);
            self.back_to(woken.at.saturating_sub(woken.waited).max(sent.at), Spent::Queued);
        }
        let mut since = merged.before(sender, received.at).take_while(|it| it.at > sent.at);
        let id = |it: &Event| (it.peer, it.lane, it.serial);
        let written = since.find(|it| it.kind == Kind::Written && id(it) == id(sent));
        self.back_to(written.unwrap_or(sent).at, Spent::InFlight);
    }
}

/// The critical path, oldest link first. It ends when the last node that took a request for the epoch
/// announces it, or the median node if none did. It begins when the close was first asked for, or
/// where no cause can be found.
pub fn critical_path<'a>(merged: &Merged<'a>) -> Vec<Link<'a>> {
    let announced = merged.marks("announced");
    let is_request = |it: &Event| (it.kind, it.epoch) == (Kind::Request, merged.epoch);
    let last = announced.iter().rfind(|(node, _)| merged.events[node].iter().any(is_request));
    let Some(&(mut node, &(mut event))) = last.or(announced.get(announced.len() / 2)) else {
        return Vec::new();
    };
    let mut walk = Walk { now: event.at, links: Vec::new() };
    let digest = Digest::find(merged);
    let closes = merged.all().filter(|it| is_request(it.1) && it.1.label == "close");
    let asked_at = closes.map(|it| it.1.at).min().unwrap_or(0);
    while walk.now > asked_at && walk.links.len() < MOST_LINKS {
        let received = Some(event).filter(|it| it.kind == Kind::Received);
        if let Some(received) = received {
            let Some(sent) = merged.sending_of(node, &received) else { break };
            (node, event) = (received.peer, *sent);
        }
        walk.links.push(Link { node, event, end: walk.now, spent: Default::default() });
        received.iter().for_each(|received| walk.fly(merged, (node, &event), received));
        walk.cross(&event);

        let thread = occasion(merged, node, &event).unwrap_or(event);
        if thread.kind == Kind::Turn && thread.cpu > 0 {
            walk.back_to(thread.at.saturating_add(thread.cpu), Spent::Descheduled);
        }
        walk.back_to(thread.at, Spent::Computing);
        let Some(cause) = cause(merged, digest, node, &event) else { break };
        let called_at = thread.at.saturating_sub(thread.waited);
        let may_rest = matches!(thread.kind, Kind::Turn | Kind::Flush);
        walk.back_to(ready_at(&cause).max(if may_rest { called_at } else { 0 }), Spent::Queued);
        // A follower's write waits only for the one before it.
        let is_behind_write = event.kind == Kind::Disk && cause.label == "append";
        walk.back_to(
            ready_at(&cause),
            if is_behind_write { Spent::Syncing } else { Spent::Resting },
        );
        event = cause;
    }
    walk.links.reverse();
    walk.links
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Trace;

    /// Node 1, whose clock is 50 ms ahead, asks for a close. The leader, node 0, logs it after a rest.
    #[test]
    fn every_microsecond_between_the_request_and_the_announcement_is_explained() {
        let event = |kind, label, at, took| Event { took, epoch: 7, ..Event::new(kind, label, at) };
        let message =
            |kind, label, at, peer| Event { peer, serial: 1, ..event(kind, label, at, 0) };
        let leader = [
            message(Kind::Received, "", 2_100, 1),
            Event { waited: 200, ..event(Kind::Turn, "turn", 6_300, 150) },
            event(Kind::Disk, "log", 6_400, 3_000),
            event(Kind::Turn, "turn", 9_400, 150),
            message(Kind::Sent, "commit", 9_500, 1),
        ];
        let follower = [
            event(Kind::Request, "close", 51_000, 0),
            event(Kind::Turn, "turn", 51_000, 150),
            message(Kind::Sent, "propose close", 51_100, 0),
            event(Kind::Step, "step", 55_000, 5_000),
            message(Kind::Received, "", 60_500, 0),
            event(Kind::Turn, "turn", 60_500, 150),
            event(Kind::Mark, "announced", 60_600, 0),
        ];
        let traces = [Trace::new(0, 7, vec![], &leader), Trace::new(1, 7, vec![], &follower)];
        let path = critical_path(&Merged::new(7, &traces));
        let labels = Vec::from_iter(path.iter().map(|it| it.event.label));
        assert_eq!(labels, ["propose close", "log", "commit", "announced"]);
        let spent = Spent::ALL.map(|way| path.iter().map(|it| it.spent[way as usize]).sum::<u64>());
        assert_eq!(spent, [400, 0, 200, 4_000, 2_000, 3_000]);
    }
}
