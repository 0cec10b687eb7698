//! The connector's durations.

use std::time::Duration;

/// At the start, a broker that cannot be reached for this long is probably a wrong address.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);
/// A connection that moves no byte for this long is given up for a new one. Each further attempt
/// at the same request waits twice as long, so a broker that is merely slow gets its turn.
pub const FIRST_SILENCE: Duration = Duration::from_secs(10);
/// Where that doubling ends.
pub const LONGEST_SILENCE: Duration = Duration::from_secs(160);
/// How long a broker may wait for its replicas or its controller before it must reply.
pub const BROKER_TIMEOUT: Duration = Duration::from_secs(8);
/// The pause before a request is tried again. It doubles.
pub const FIRST_BACKOFF: Duration = Duration::from_millis(50);
/// Where that doubling ends.
pub const LONGEST_BACKOFF: Duration = Duration::from_secs(2);
/// How often to say that a request keeps failing.
pub const COMPLAIN_EVERY: Duration = Duration::from_secs(10);
/// Brokers hear of a new topic at different times, so only one that stays unknown does not exist.
pub const UNKNOWN_TOPIC_TIMEOUT: Duration = Duration::from_secs(10);
/// How often to poll the topic when there is no backlog. A record waits for two polls, and each poll
/// writes at most one round.
pub const POLL_EVERY: Duration = Duration::from_millis(50);
/// How often to check the topic's id and its quiet partitions. A round is written at least as often,
/// so that Kafka's retention never removes the last one.
pub const REFRESH_EVERY: Duration = Duration::from_secs(30);
/// After this long a round is written whole, which bounds what a start must read. It is shorter than
/// [`REFRESH_EVERY`], so that the last round of a quiet topic needs no other.
pub const WHOLE_ROUND_EVERY: Duration = Duration::from_secs(20);
/// How long an announcement waits to learn whether it holds a batch that is on its way. A cluster that
/// refuses input must not hold up its own announcements.
pub const OFFSETS_TIMEOUT: Duration = Duration::from_secs(3);
