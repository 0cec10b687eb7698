//! Which commands share the next log entry, when it leaves, and who must hear at once that it has
//! committed.
//!
//! An entry costs the leader a packet to and from every node, however little it holds, and a
//! command that just misses one waits a whole round for the next. So the larger the cluster, the
//! longer a command waits for company, unless it is the one that closes an epoch.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_progress::Epoch;

use crate::node_set::NodeSet;
use crate::state::{Action, Command};
use crate::{Config, Part};

/// For each node in the cluster: how long a command waits if a client is waiting for it, which is
/// about what a packet costs; and how long if no epoch is.
const LINGER_PER_NODE: Duration = Duration::from_micros(40);
const LEISURE_PER_NODE: Duration = Duration::from_millis(2);

/// Commands beyond this are dropped, and their senders try again.
const MAX_COMMANDS: usize = 16_384;

/// The commands for one entry.
pub(super) struct Group {
    pub commands: Vec<Command>,
    /// The only nodes that wait for it, or `None` if all do.
    pub audience: Option<NodeSet>,
    due: Duration,
    closes_an_epoch: bool,
}

#[derive(Default)]
pub(super) struct GroupCommit {
    waiting: Option<Group>,
    /// The votes to close that this leader has seen. If it missed some, one close comes late.
    votes: (Epoch, BTreeSet<u32>),
}

impl GroupCommit {
    pub fn add(&mut self, command: Command, config: &Config, now: Duration) {
        let linger = LINGER_PER_NODE * config.nodes;
        let leisure = (LEISURE_PER_NODE * config.nodes).min(config.heartbeat);
        let (wait, is_for_all) = match &command {
            Command::Tick => (leisure, false),
            Command::CloseOpenEpoch => (Duration::ZERO, true),
            Command::Start { .. } => (linger, true),
            Command::Request { action, .. } => match *action {
                Action::Nothing | Action::Batches { .. } => (linger, false),
                Action::Chunk { .. } => (leisure, false),
                Action::Close { epoch, part } if self.is_last(epoch, part) => {
                    (Duration::ZERO, true)
                }
                Action::Close { .. } => (leisure, false),
                _ => (linger, true),
            },
        };
        let group = self.waiting.get_or_insert_with(|| Group {
            commands: Vec::new(),
            audience: Some(NodeSet::default()),
            due: Duration::MAX,
            closes_an_epoch: false,
        });
        if group.commands.len() >= MAX_COMMANDS {
            return;
        }
        group.due = group.due.min(now + wait);
        group.closes_an_epoch |= wait.is_zero();
        match (&mut group.audience, &command) {
            (audience, _) if is_for_all => *audience = None,
            (Some(audience), Command::Request { origin, .. }) => audience.insert(origin.node),
            _ => {}
        }
        group.commands.push(command);
    }

    /// Whether a request to close is the last that its epoch needs.
    fn is_last(&mut self, epoch: Epoch, part: Option<Part>) -> bool {
        let Some(part) = part else { return true };
        if self.votes.0 != epoch {
            self.votes = (epoch, BTreeSet::new());
        }
        self.votes.1.insert(part.index);
        self.votes.1.len() >= part.of as usize
    }

    /// When the next entry may leave. Only a close goes while another entry is in flight.
    pub fn due(&self, in_flight: u64) -> Option<Duration> {
        let may_leave = |group: &&Group| in_flight <= u64::from(group.closes_an_epoch);
        self.waiting.as_ref().filter(may_leave).map(|group| group.due)
    }

    pub fn take_if_due(&mut self, in_flight: u64, now: Duration) -> Option<Group> {
        self.due(in_flight).filter(|&due| due <= now).and_then(|_| self.waiting.take())
    }
}
