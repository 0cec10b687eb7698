//! Every duration in this crate, with its reason. None stands for the speed of a link or a disk.

use std::time::Duration;

/// The default [stall timeout](crate::Options::stall_timeout). A cluster may take 30 seconds to
/// recover, after a fault that itself lasts a while.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(120);
/// The default for [`Options::quiet`](crate::Options::quiet): a third of an epoch's latency target.
pub const QUIET: Duration = Duration::from_millis(100);

/// The pauses between attempts start short, since the next node is probably well.
pub const FIRST_BACKOFF: Duration = Duration::from_millis(5);
/// They grow to this, which is short beside an election.
pub const LONGEST_BACKOFF: Duration = Duration::from_millis(500);
/// The pause after a `429` that names none.
pub const RETRY_AFTER: Duration = Duration::from_secs(1);

/// A node that holds a request is probed at least this often.
pub const LONGEST_PROBE_PAUSE: Duration = Duration::from_secs(1);
/// What a batch is allowed before any has been timed, as TCP's first timeout is. With less, producers
/// that start together take each other's handshakes for failures, and move from node to node.
pub const UNTIMED_WAIT: Duration = Duration::from_secs(1);
/// How long a request is left with a node that shows no sign of working on it.
pub const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// However short the stall timeout, input is left with a busy node for this long: twice as long as
/// with an idle one.
pub const LEAST_PATIENCE: Duration = Duration::from_secs(20);
/// Added to twice the usual wait before a hedge, so that a very quick cluster's jitter brings none.
pub const HEDGE_MARGIN: Duration = Duration::from_millis(10);
/// The least time between two moves away from nodes that call themselves slow. It doubles for as long as
/// each next node does too, since all may.
pub const SHORTEST_STAY: Duration = Duration::from_millis(500);
/// For this long after a `429`, a producer asks before it uploads a large batch.
pub const ASK_FIRST_FOR: Duration = Duration::from_secs(30);

/// A node that announces nothing for this long may be cut off from the rest, so another is tried.
pub const LONGEST_SILENCE: Duration = Duration::from_secs(3);
/// For how long a subscriber stays with a sound node before it tries its own again. Each try costs a connection.
pub const STAY_AWAY: Duration = Duration::from_secs(2);
/// Keeps a subscriber whose streams all end at once from spinning.
pub const SHORTEST_VISIT: Duration = Duration::from_millis(20);
/// How long to spend on finding out why a comparison of chains had no answer.
pub const DIAGNOSIS_TIMEOUT: Duration = Duration::from_secs(3);
/// A [survey](crate::Options::surveys) waits so many times as long as a probe, as it must first connect.
pub const SURVEY_QUIETS: u32 = 10;

/// A node whose export pauses for this long is taken to have failed. Its questions time out sooner.
pub(crate) const EXPORT_SILENCE: Duration = Duration::from_secs(30);
