//! The connector's durations.

use std::time::Duration;

/// At the start, a broker that cannot be reached for this long is probably a wrong address.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);
/// A request that gets no answer for this long is made again on new connections. Later attempts wait
/// half as long as all before them, if that is longer, so a broker that is merely slow gets its turn.
pub const FIRST_SILENCE: Duration = Duration::from_secs(10);
/// Where that growth ends.
pub const LONGEST_SILENCE: Duration = Duration::from_secs(60);
/// A replica that takes longer to answer is no witness. The intake waits meanwhile.
pub const WITNESS_TIMEOUT: Duration = Duration::from_secs(5);
/// How often librdkafka reports on the witnesses' connections. An election waits for two reports.
pub const STATISTICS_EVERY: Duration = Duration::from_millis(200);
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
/// How often the offsets that are applied are committed, for lag monitors to see.
pub const COMMIT_EVERY: Duration = Duration::from_secs(1);
/// How long each step of a transaction may take, before a new writer starts again.
pub const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(15);
/// While epochs have no alerts, or one has very many, how often the writer of alerts notes how far it has got.
pub const ALERTED_EVERY: Duration = Duration::from_secs(2);
/// A copy whose alerts another has taken over takes them back once that one has noted nothing for this long.
pub const TAKE_OVER_AFTER: Duration = Duration::from_secs(6);
/// A connector that is moved to another cluster watches for announcements of the old one for two epochs,
/// and this much longer.
pub const SHORTEST_WATCH: Duration = Duration::from_secs(2);
/// Where that watch ends, however long an epoch is.
pub const LONGEST_WATCH: Duration = Duration::from_secs(12);
/// Debezium saves its position every minute by default, and after a crash repeats what it wrote since.
pub const EVENTS_REMEMBERED_FOR: Duration = Duration::from_secs(600);
/// No restart explains equal events that Debezium read closer together than this, so they stop the connector.
/// With no pause between its attempts, it was seen to take 400 ms.
pub const QUICKEST_DEBEZIUM_RESTART: Duration = Duration::from_millis(20);
/// Events that Debezium read closer together than this are from one server. By default it pauses for 10 s.
pub const QUICKEST_FAILOVER: Duration = Duration::from_secs(1);
/// The threads of one Debezium snapshot give it times that are no further apart than this, before its first row's.
pub const SNAPSHOT_THREADS_START_WITHIN: Duration = Duration::from_secs(2);
/// A producer that a broker has turned away tries again within a second. So a snapshot's floor waits this long
/// for quiet partitions, though enough rows have come, since some may have come twice.
pub const SNAPSHOT_ARRIVES_WITHIN: Duration = Duration::from_secs(4);
/// A producer waits 30 s for a silent broker, and Debezium may need a restart. A snapshot that still lacks rows after
/// this long stops the connector.
pub const SNAPSHOT_GIVEN_UP_AFTER: Duration = Duration::from_secs(300);
/// A snapshot may have seen changes that committed this long after the time that it gives, which in MySQL is a whole second.
pub const SNAPSHOT_TIME_LAGS_BY: Duration = Duration::from_secs(1);
/// The changes that a snapshot has overtaken are already in the database's log. Debezium hands on what it has read every
/// 500 ms by default, so they reach Kafka within this long of each other.
pub const CATCHES_UP_WITHIN: Duration = Duration::from_secs(2);
/// How often Debezium's settings are read. A change restarts Debezium, which takes about as long.
pub const CHECK_SETTINGS_EVERY: Duration = Duration::from_secs(2);
/// How often a batch is offered to the epochs that a salvage has reopened.
pub const OFFER_EVERY: Duration = Duration::from_millis(200);
/// A `--start-at` that is further ahead of this machine's clock is a mistake, and would leave out live records.
pub const CLOCKS_DIFFER_BY: Duration = Duration::from_secs(60);
/// How often the counts of events are written, in which a field that has been renamed shows.
pub const TELL_COUNTS_EVERY: Duration = Duration::from_secs(60);
