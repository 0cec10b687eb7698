//! Every duration of the ledger, each with its reason.
//!
//! Three are settings of [`Config`](crate::Config), whose defaults are here. A `u32` counts
//! heartbeats, election timeouts or rounds, as its name says, and so follows those settings.

use std::time::Duration;

// The settings.

/// Ten fit in an election timeout, so that a few lost ones depose no leader.
pub const HEARTBEAT: Duration = Duration::from_millis(100);

/// Longer than a busy machine keeps a thread waiting, and short beside the 30 s of a recovery.
pub const ELECTION_TIMEOUT: Duration = Duration::from_secs(1);

/// Long enough for a request to outlast one election.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

// Raft.

/// How often the ledger's clock advances. Blobs expire by it, which needs no finer grain.
pub const TICK: Duration = Duration::from_secs(1);

/// How long a command that a client waits for lingers for others to share its entry. That is about
/// the time over which batches that were sent together arrive, which grows with the packets that
/// their nodes send: for each node, or where there are relays, for each node on a side of the grid.
pub const LINGER_PER_NODE: Duration = Duration::from_micros(40);
pub const LINGER_PER_SIDE: Duration = Duration::from_millis(1);

/// The same once every producer has voted, and some last batches are still being stored. That takes
/// about this long, and an entry that left sooner would be in the way of the one that closes the epoch.
pub const LINGER_FOR_LAST_BATCHES: Duration = Duration::from_millis(25);

/// The longest that a leader holds the log for the batches that it has forecast. To give up costs every
/// replica a recovery, which takes longer.
pub const FORECAST_KEPT_FOR: Duration = Duration::from_secs(1);

/// A blob that takes longer than this to store shows that forecasts might not be kept.
pub const STORED_IN_TIME: Duration = Duration::from_millis(300);

/// For how long there are then none: longer than the gaps between a slow machine's stalls.
pub const NO_FORECASTS_AFTER_LATE_BLOB: Duration = Duration::from_secs(5);

/// The same after a forecast has proved wrong, so that a lasting cause costs few recoveries.
pub const NO_FORECASTS_AFTER_WRONG_ONE: Duration = Duration::from_secs(600);

/// A lull begins this long after a node has applied an announcement. By then it has passed the news on.
pub const LULL_AFTER_ANNOUNCEMENT: Duration = Duration::from_millis(50);

/// How long a command lingers if no epoch waits for it. An entry costs every node a sync.
pub const BACKGROUND_LINGER_PER_NODE: Duration = Duration::from_millis(2);

/// On a sparse grid, the least time from one entry to the next, unless an epoch or a recovery waits for that.
/// An entry costs the leader and each relay two packets for each node on a side. It is at most a heartbeat.
pub const ENTRY_GAP_PER_NODE: Duration = Duration::from_micros(300);

/// There, a follower that is being sent entries gets only one heartbeat in so many.
pub const HEARTBEATS_AMONG_ENTRIES: u64 = 3;

/// And one that is out of reach gets one in so many, which is still more than one in an election timeout.
pub const HEARTBEATS_TO_THE_GONE: u64 = 8;

/// The least time between two of the leader's probes for reads, each of which costs it two packets
/// for every node.
pub const PROBE_EVERY_PER_NODE: Duration = Duration::from_micros(100);

/// The longest that a reply waits at a relay for the rest of its group. Most syncs are over by then.
pub const RELAY_GATHER: Duration = Duration::from_millis(6);

/// The same on a sparse grid, whose groups are larger and whose machines may be slower.
pub const SPARSE_RELAY_GATHER: Duration = Duration::from_millis(15);

/// The same where replies are to ride on the next packet. Under load, the next entry or blob comes by then.
pub const THRIFTY_RELAY_GATHER: Duration = Duration::from_millis(110);

/// How long a shared relay holds a fragment for others, for each node in its column. On the slowest machines
/// the packets of one tick take it half as long.
pub const SHARED_TICK_PER_HOLDER: Duration = Duration::from_micros(1500);

/// About the time over which a node counts its blobs, to tell whether it writes steadily.
pub const STEADY_WRITER_PERIOD: Duration = Duration::from_secs(1);

/// After so long a relay takes a reply for lost. One that still comes is passed on all the same.
pub const RELAY_AWAITS: Duration = Duration::from_millis(500);

/// A relay is slow if it takes this much more than half as long again as the quick ones: about one sync.
pub const SLOW_RELAY_MARGIN: Duration = Duration::from_millis(2);

/// An origin takes a spread that its relay has not answered in this long for lost.
pub const RELAY_TIMED_FOR: Duration = Duration::from_millis(500);

/// For how long a slow relay is passed over. Trying it again may delay one epoch, so that is seldom done.
pub const RELAY_SHUNNED_FOR: Duration = Duration::from_secs(300);

/// How long a leader that resigned keeps out of elections: long enough for two more to be tried.
pub const RETIREMENT_TIMEOUTS: u32 = 10;

/// A leader whose address refuses calls is given up after missing so many heartbeats.
pub const REFUSED_LEADER_HEARTBEATS: u32 = 3;

/// How long the oldest request may go unapplied before all are sent to the leader again. News of a
/// commit can take one heartbeat.
pub const REPROPOSE_HEARTBEATS: u32 = 2;

/// Answers to heartbeats come up to so far apart on a healthy cluster, where one may be lost.
pub const USUAL_GAP_HEARTBEATS: u32 = 2;

/// A longer gap fades by one part in so many at each heartbeat, which halves it in about 5 s.
pub const GAP_MEMORY_HEARTBEATS: u32 = 64;

/// The most slack that congestion gives. It covers three losses running on one TCP connection, and
/// leaves most of the 30 s for a recovery.
pub const MOST_SLACK_TIMEOUTS: u32 = 4;

/// The longest pause before entries that a follower has yet to confirm are sent again, or asked after.
pub const RESEND_ENTRIES_TIMEOUTS: u32 = 2;

/// The longest pause before a log that a peer is fetching is sent again.
pub const RESEND_LOG_TIMEOUTS: u32 = 8;

// The disk.

/// The pause after a slow write of the log. It outlasts a round trip, and ends with the next heartbeat at the latest.
pub const PAUSE_AFTER_SLOW_WRITE: Duration = Duration::from_millis(50);

/// A write is slow if that pause and a heartbeat add little to it.
pub const SLOW_WRITE: Duration = Duration::from_secs(1);

/// How long to wait before offering a write to a full disk again, so as not to spin.
pub const FULL_DISK_PAUSE: Duration = Duration::from_millis(200);

/// A log write that takes longer than this, and the back-off, means that the disk has stalled.
pub const STALLED_DISK_TIMEOUTS: u32 = 3;

// Rejoining.

/// How long a node that has started, or lost every connection, waits for its last peers, one of which
/// may know that it has forgotten something. Longer would delay every restart that has a node down.
pub const WAIT_FOR_ALL_TIMEOUTS: u32 = 2;

/// The least time between two rounds of probes: a round trip and a heartbeat's slack.
pub const PROBE_HEARTBEATS: u32 = 2;

/// Spaces out a large cluster's rounds, so that a starting node's probes a second stay the same.
pub const PROBE_PAUSE_PER_NODE: Duration = Duration::from_millis(1);

/// A node that gets in touch is probed within a heartbeat divided by this. Those that do so
/// together then share a round.
pub const PROBES_BACK_PER_HEARTBEAT: u32 = 10;

/// How often the nodes of another cluster that have got in touch are asked what that cluster is. One
/// that is all that is left of it is asked for ever.
pub const PROBE_LATER_NODES_HEARTBEATS: u32 = 5;

/// While there is no leader, peers with better logs are probed so often in an election timeout.
pub const ROUNDS_PER_TIMEOUT: u32 = 2;

/// After so many rounds such a peer has had time to win an election, and its log is fetched.
pub const FETCH_LOG_ROUNDS: u32 = 4 * ROUNDS_PER_TIMEOUT;

/// After so many unanswered rounds it counts as gone, which leaves time to elect another within
/// the 30 s. This is counted in rounds so that a pause of the asking node gives nobody up.
pub const GIVE_UP_ROUNDS: u32 = 8 * ROUNDS_PER_TIMEOUT;

/// How long a node with a lost disk goes without a leader before it says so, and again each time:
/// longer than an election.
pub const LOST_DISK_NOTICE_TIMEOUTS: u32 = 2;

/// For how long such a notice is believed, so that a few lost ones change nothing.
pub const LOST_DISK_BELIEVED_TIMEOUTS: u32 = 4 * LOST_DISK_NOTICE_TIMEOUTS;

/// How long a node listens for a peer that has applied a change of nodes, before it hears a history that
/// has missed it. Such a peer leads or stands for election well within that.
pub const CONTESTED_CHANGE_TIMEOUTS: u32 = 5;

/// How long a node that is joining or leaving goes without a leader before it asks whether it has been
/// removed. An ordinary election is over by then.
pub const NON_VOTER_ASKS_TIMEOUTS: u32 = 1;

/// The same for a voter that lacks a commit. It knows of no change, so an outage is far more likely.
pub const LAGGING_VOTER_ASKS_TIMEOUTS: u32 = 30;

// Forwarding.

/// The least time between two blobs of forwarded batches. It is under a tenth of the latency target,
/// and makes any number of producers cost as many blobs as four that each send ten batches a second.
pub const STORE_FORWARDED_EVERY: Duration = Duration::from_millis(25);

/// How much longer a group may wait for the one before it to be applied: a quarter of the latency target.
pub const FORWARDED_HOLD: Duration = Duration::from_millis(75);

/// How long the first of a group waits for those that were sent along with it.
pub const FORWARDED_LINGER: Duration = Duration::from_millis(5);

/// A node forwards no more batches while one has waited this long, since the leader's link may be the
/// limit. If it gave up sooner, a busy moment would turn into a flood of blobs.
pub const FORWARD_LATE_TIMEOUTS: u32 = 2;

// Blobs.

/// The most of an election timeout that may pass between two probes of a holder. A rebuild may wait
/// for four such gaps, and must begin within the 15 s for which a fragment may be late.
pub const LONGEST_PROBE_GAP: Duration = Duration::from_secs(3);
/// In a large cluster, each node stretches the longest gap between two probes of a holder by this
/// much. All may be probing all others at once, and this holds each to 250 probes a second.
pub const PROBE_INTERVAL_PER_NODE: Duration = Duration::from_millis(4);
/// A request that a disk has been on for so many request timeouts has hung. That leaves a recovery
/// two thirds of its 30 s.
pub const HUNG_REQUEST_TIMEOUTS: u32 = 2;
/// For how long a holder that a read passed over is asked last: a few epochs.
pub const SLOW_HOLDER_MEMORY: Duration = Duration::from_secs(3);
/// The longest that the scrub takes to read every fragment, if the disk can keep up.
pub const SCRUB_PASS: Duration = Duration::from_secs(300);
/// How often the scrub fits its rate to what the node holds, and how far behind it may fall and
/// still make up for it.
pub const SCRUB_ADJUST_EVERY: Duration = Duration::from_secs(1);

/// For how long a reading of a clock is advanced by the time since it was taken. It covers the time between
/// heartbeats. A leader whose own timer races can advance the agreed time by twice this, and no more.
pub(crate) const CLOCK_RUNS_ON_FOR: Duration = Duration::from_millis(500);

/// Readings that differ by less count as the same time. It is more than a reply is usually delayed.
pub(crate) const CLOCKS_AGREE_WITHIN: Duration = Duration::from_secs(1);

/// The agreed time is doubted if it is further than this from what was expected. No reply is so late.
pub(crate) const CLOCKS_DOUBTED_BEYOND: Duration = Duration::from_secs(10);

/// A leader's clock is racing if it gains on the others twice within this time.
pub(crate) const CLOCK_RACES_WITHIN: Duration = Duration::from_secs(10);

/// A clock has been set back if it is further than this behind the time that its node expects.
pub(crate) const CLOCK_SET_BACK_BEYOND: Duration = Duration::from_secs(2);

/// For how long a `leap` of most clocks, ahead or back, must last before epochs close by them. The larger it is,
/// the more a false one would cost. Machines that were frozen for some hours are still back within 30 s.
pub(crate) fn leap_must_last(leap: Duration) -> Duration {
    Duration::from_secs(15).max(leap / 1000)
}

/// A jump of the logged time counts as a leap if it is longer than this. A shorter one needs no undoing, since
/// the true time soon catches up.
pub(crate) const LEAST_LEAP: Duration = Duration::from_secs(60);

/// Within so many heartbeats every node that is there has been sent one, and has had time to reply.
pub(crate) const HEARTBEATS_TO_HEAR_ALL_CLOCKS: u32 = HEARTBEATS_TO_THE_GONE as u32 + 2;

/// How far ahead of the nodes' clocks a client may close an epoch, since its own clock may be a little fast.
pub(crate) const MOST_AHEAD_OF_CLOCKS: Duration = Duration::from_secs(60);

/// A backup lapses if the node that began it has said nothing for so many ticks. That outlasts an election.
pub(crate) const BACKUP_LEASE_TICKS: u64 = 15;

/// A long read keeps its epoch for two minutes after its last part.
pub(crate) const HOLD_TICKS: u64 = 120;

/// How often such a read is logged. Each time costs a commit.
pub(crate) const HOLD_RENEWAL_TICKS: u64 = 20;
