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
/// The pause between polls of a quiet topic.
pub const IDLE_PAUSE: Duration = Duration::from_millis(20);
/// How often to look for new partitions. A round is written at least as often, so that Kafka's
/// retention never removes the last one.
pub const REFRESH_EVERY: Duration = Duration::from_secs(30);
