//! Every duration in this crate, with its reason. None stands for the speed of a link or a disk.

use std::time::Duration;

// Clients.

/// A client that sends nothing, or reads nothing, for this long is cut off. One that makes any
/// progress is not.
pub(crate) const CLIENT_IDLE: Duration = Duration::from_secs(30);
/// A body that has been arriving for this long is held up by a link, which may be this node's own.
pub(crate) const LATE_UPLOAD: Duration = Duration::from_millis(250);
/// How long a batch should take to be stored when batches are queueing. It is far above a healthy
/// round trip and sync, so that the slowest resource is kept busy, and it is the usual epoch.
pub(crate) const STORE_TARGET: Duration = Duration::from_secs(1);
/// How long a batch waits, unread, to be admitted. Waiting for less than the `Retry-After` of a
/// refusal is cheaper for both sides than the refusal.
pub(crate) const ADMISSION_TIMEOUT: Duration = RETRY_AFTER;
/// How long a round of quick questions may take before they are put to the node, which can try another way. It is
/// as long as the node waits before it asks again.
pub(crate) const ROUND_TIMEOUT: Duration = Duration::from_millis(250);
/// For so long after that, a late node is in no round. So a lasting fault delays few look-ups twice.
pub(crate) const SHUN_AFTER_LATE_ROUND: Duration = Duration::from_secs(3);
/// An idle thread that has taken no task for so long, while some were waiting, has hung. A sound one looks each second.
pub(crate) const IDLE_THREAD_HAS_HUNG_AFTER: Duration = Duration::from_secs(2);
/// The `Retry-After` of a `429` or a `503`, which cannot be less.
pub(crate) const RETRY_AFTER: Duration = Duration::from_secs(1);
/// Refusals of input that are closer together than this share their lines in the log.
pub(crate) const REFUSALS_APART: Duration = Duration::from_secs(1);
/// How long a request may queue for its turn before it is told to come back.
pub(crate) const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a batch waits for the timer to close an epoch that it must follow, before it closes that itself.
/// Such closes are then no more frequent than those of the default timer.
pub(crate) const LONGEST_HOLD: Duration = Duration::from_secs(1);
/// For how long input is refused for memory before what a leap has lapsed is given up. The lapse itself can take
/// memory for 20 epochs.
pub(crate) const SHORTAGE_ENDS_LEAP_AFTER: Duration = Duration::from_secs(30);
/// How often a node looks whether its note of the time is out of date. It asks only its own control thread.
pub(crate) const NOTE_CLOCK_EVERY: Duration = Duration::from_millis(250);
/// It is out of date if it is off by so much. Nodes take clocks that differ by twice that to agree.
pub(crate) const CLOCK_NOTE_IS_WITHIN: Duration = Duration::from_millis(500);
/// A shortage is over once no batch has been refused for so long. A producer tries the other nodes in between.
pub(crate) const END_OF_A_SHORTAGE: Duration = Duration::from_secs(10);
/// How long a body may keep the node waiting before others can evict it. It is well under
/// [`QUEUE_TIMEOUT`], so that a reply that queues behind slow readers outlasts their grace.
pub(crate) const EVICTION_GRACE: Duration = Duration::from_secs(1);
/// How long a request waits for a node that cannot vouch for its answers: about an election.
pub(crate) const DOUBT_TIMEOUT: Duration = Duration::from_secs(2);
/// The longest silence on a stream of announcements. After a few, a client takes the node for dead.
pub(crate) const KEEP_ALIVE: Duration = Duration::from_secs(1);
/// How long the requests in hand may take once the node has been told to stop.
pub(crate) const DRAIN: Duration = Duration::from_secs(3);
/// The pause after a failure to accept a connection, in which descriptors may come free.
pub(crate) const ACCEPT_RETRY: Duration = Duration::from_millis(250);
/// The longest time between two measurements of a job's gauges, while its leader is being scraped.
pub(crate) const LONGEST_GAUGE_PAUSE: Duration = Duration::from_secs(60);

// Tokens.

/// How long the status warns of a message that could not be decoded. Peers resend far more often.
pub(crate) const UNDECODABLE_WARNING: Duration = Duration::from_secs(60);

/// How long a node believes its list of tokens after a majority has confirmed it. A revocation
/// takes this long.
pub(crate) const TOKEN_LEASE: Duration = Duration::from_secs(5);
/// When a node that is in use asks again. The rest of the lease covers an election.
pub(crate) const RENEW_LEASE_AFTER: Duration = TOKEN_LEASE.saturating_sub(DOUBT_TIMEOUT);
/// Any stranger can make a node ask, with a made-up token, but no more often than this.
pub(crate) const SHORTEST_RENEWAL_PAUSE: Duration = Duration::from_millis(100);
/// How often each caller's quota of logged refusals is renewed.
pub(crate) const REFUSAL_QUOTA_PERIOD: Duration = Duration::from_secs(60);

// Peers.

/// The time allowed for reaching a peer, and again for the handshake.
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// In a large cluster a connection is closed once unused for this long, or twice that. By then its pings
/// have cost as much as another handshake would.
pub(crate) const IDLE_CONNECTION: Duration = Duration::from_secs(20);

/// The first pause between two attempts to reach a peer. It doubles with each.
pub(crate) const SHORTEST_REDIAL_PAUSE: Duration = Duration::from_millis(50);
/// A connection is given up once no byte at all has come for this long beyond the ping period. TCP
/// would wait minutes, backing off so far that a healed network would sit idle for as long as it
/// had been broken.
pub(crate) const PEER_SILENCE: Duration = Duration::from_secs(2);
/// The same on a congested link. It covers four losses running, after each of which TCP waits
/// twice as long. The ledger and the leader do not wait for this to notice a failure.
pub(crate) const CONGESTED_PEER_SILENCE: Duration = Duration::from_secs(8);
/// A ping that comes this late is a sign of congestion: TCP waits as long before it resends.
pub(crate) const LATE_PING: Duration = Duration::from_millis(200);
/// For how long one sign of congestion is believed: a little longer than that.
pub(crate) const CONGESTION_MEMORY: Duration = Duration::from_secs(10);
/// How often a node is told that a long message is still arriving: well within the first pause
/// after which a look-up would ask again.
pub(crate) const REPORT_ARRIVING_EVERY: Duration = Duration::from_millis(50);
/// How long batches and records may keep other messages waiting in the network's queues. A tenth
/// of the latency target would do for heartbeats, and shaped links begin to drop at about 50 ms.
pub(crate) const URGENT_QUEUE_TARGET: Duration = Duration::from_millis(30);
/// The same for checkpoints and repair. Each of an epoch's dozens of hops may wait this long.
pub(crate) const BULK_QUEUE_TARGET: Duration = Duration::from_millis(8);
/// Either target is at least this much for each connection that is sending. Otherwise a hundred would
/// divide it into stretches so short that their packets and echoes cost ten times as much as their bytes.
pub(crate) const QUEUE_PER_SENDER: Duration = Duration::from_micros(500);
/// The queue at which a lane gives up even its share of what a node may always send. The queues of
/// all three lanes together are then well within an election timeout.
pub(crate) const LONGEST_QUEUE: Duration = Duration::from_millis(200);
/// A link's rate is measured over so long. What its windows have in flight is then a small part of what is counted.
pub(crate) const LINK_MEASURED_OVER: Duration = Duration::from_millis(500);
/// If every echo of such a period is so late, the link has a standing queue. No lane that fills a link keeps it shorter.
pub(crate) const STANDING_QUEUE: Duration = BULK_QUEUE_TARGET.checked_div(2).unwrap();
/// Until it has, batches and records may each have in flight what it has been seen to carry in this time. That is about
/// a round trip to a machine that loses half of its time to its host.
pub(crate) const IN_FLIGHT_ON_A_CLEAR_LINK: Duration = Duration::from_millis(100);
/// After this long, or twice that, a connection's quickest round trip is measured afresh.
pub(crate) const PATH_MEMORY: Duration = Duration::from_secs(10);
/// How much longer that may have become. It is also the most queue that can pass for distance.
pub(crate) const MOST_PATH_GROWTH: Duration = Duration::from_millis(100);
/// How often the kernel is asked what each connection has lost: a few times in each of the node's rounds.
pub(crate) const COUNT_PACKETS_EVERY: Duration = Duration::from_millis(200);
/// How often the log repeats that a peer is misconfigured.
pub(crate) const COMPLAIN_EVERY: Duration = Duration::from_secs(30);

// The machine.

/// How long a probe waits for the disk to be checked. Metrics matter most when the disk hangs.
pub(crate) const DISK_CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// How often the disk's room, stolen time and saturation are measured. They change slowly.
pub(crate) const MEASURE_MACHINE_EVERY: Duration = Duration::from_millis(500);
/// A thread that wakes this late was stalled, and not merely waiting its turn. It also sleeps for this long.
pub(crate) const SHORTEST_STALL: Duration = Duration::from_millis(20);
/// One stall counts for no more than this, so that a node which was paused once is not taken for slow.
pub(crate) const LONGEST_COUNTED_STALL: Duration = Duration::from_millis(200);
/// Stalls are averaged over about this long. Each second that they go unnoticed may make an epoch late.
pub(crate) const STALLS_REMEMBERED: Duration = Duration::from_secs(2);
/// A node that has lost a thread to an overflow is ended if its control thread does not run for so long.
#[cfg(target_os = "linux")]
pub(crate) const STUCK_AFTER_OVERFLOW: Duration = Duration::from_secs(5);
/// How often memory is measured. A load can add to it far faster.
pub(crate) const MEASURE_MEMORY_EVERY: Duration = Duration::from_millis(100);
/// How old a measurement may be on which a worker begins a step. One takes a few microseconds.
pub(crate) const SIZE_HOLDS_FOR: Duration = Duration::from_millis(1);
/// How often work that is held for want of memory looks again, and for how long it waits for the process to shrink.
/// Every thread gives back its free memory within about a second.
pub(crate) const HELD_NAP: Duration = Duration::from_millis(5);
pub(crate) const HELD_FOR_MEMORY: Duration = Duration::from_secs(3);
/// Saturation is averaged over about this long, so that one epoch's burst does not count.
pub(crate) const SATURATION_MEMORY: Duration = Duration::from_secs(5);
/// How soon damage to the log's file is found if no probe asks. The file is small beside the fragments.
pub(crate) const LOG_IS_READ_WITHIN: Duration = Duration::from_secs(10);
/// For how long one such reading answers every probe.
pub(crate) const SHORTEST_LOG_SCRUB_REST: Duration = Duration::from_millis(500);
/// One read of that file has hung after this long, as one of a fragment has.
pub(crate) const HUNG_LOG_READ: Duration = Duration::from_secs(10);
/// How far a file's time is put back after each write: more than any file system rounds it by.
pub(crate) const BACKDATING: Duration = Duration::from_secs(3);

/// How long a start goes on trying to read its log or its `owner` file, before it takes either for
/// damaged. A device that drops out for a moment would otherwise cost the node its disk, and one that
/// nodes share would cost them all. A node with a bad sector starts this much later.
pub(crate) const RETRY_READS_FOR: Duration = Duration::from_secs(5);
/// How often the file of cold state is shortened, and a write to it that has failed is tried again. Each try goes
/// through all the pieces that wait.
pub(crate) const COLD_UPKEEP_EVERY: Duration = Duration::from_secs(5);
/// How soon it tries again to write the pieces that wait. A restore fills the memory within a second.
pub(crate) const COLD_RETRY_EVERY: Duration = Duration::from_millis(20);

/// The pause between two of those tries.
pub(crate) const RETRY_READS_EVERY: Duration = Duration::from_millis(100);

/// How often a node looks for a change of a quota that the count of free space does not show.
pub(crate) const PROBE_ROOM_EVERY: Duration = Duration::from_secs(10);

/// How long a node waits for a peer's address before it dials the one that it was given last.
pub(crate) const WAIT_FOR_NAME_SERVER: Duration = Duration::from_millis(300);

/// How long a status waits for the workers to say which epochs they keep. In a fault they may not say.
pub(crate) const OLDEST_EPOCH_TIMEOUT: Duration = Duration::from_millis(200);

/// How long their answer is given again, so that many requests for the status do not load every node.
pub(crate) const OLDEST_EPOCH_BELIEVED: Duration = Duration::from_secs(1);

// Traces.

/// An epoch's trace begins this long before the node learned of its close, to take in its last batches.
pub(crate) const TRACED_BEFORE_CLOSE: Duration = Duration::from_millis(300);
/// It goes on for this long after the announcement, since other nodes and replicas may be later.
pub(crate) const TRACED_AFTER_END: Duration = Duration::from_millis(50);
/// It ends after this long in any case, so that the trace of a load is of a size that can be served.
pub(crate) const TRACED_FOR_AT_MOST: Duration = Duration::from_secs(10);
/// A shorter wait for a socket or a core is not worth an event.
pub(crate) const SHORTEST_TRACED_WAIT: Duration = Duration::from_micros(300);

// Backups.

/// A week of history answers "last Tuesday", and an hour of input is replayed in minutes.
pub(crate) const USUAL_ARCHIVE_KEEP: Duration = Duration::from_secs(8 * 24 * 3600);
pub(crate) const USUAL_BACKUP_EVERY: Duration = Duration::from_secs(3600);
/// How often a request to add nodes looks whether the members have shown that they are there.
pub(crate) const LOOK_FOR_MEMBERS_EVERY: Duration = Duration::from_millis(100);
/// How often a node looks for something to copy, while anything is being copied.
pub(crate) const LOOK_FOR_COPIES_EVERY: Duration = Duration::from_millis(100);
/// A backup begins no blob this shortly before a close is expected, so that those in hand are done by then.
pub(crate) const PAUSE_BEFORE_CLOSE: Duration = Duration::from_millis(400);
/// While an announcement is awaited, it pauses for the first of these times in each of the second. That is
/// longer than a timely epoch takes, and still lets a backup finish on a cluster that is always behind.
pub(crate) const PAUSE_WHILE_AWAITED: Duration = Duration::from_millis(800);
pub(crate) const PAUSE_WHILE_AWAITED_EVERY: Duration = Duration::from_secs(1);
/// A node that is asked for a backup offers it to the others if the store has not answered by then.
pub(crate) const OFFER_BACKUP_AFTER: Duration = Duration::from_secs(2);
/// For how long it waits for one of them, once the store has failed it. A wrong URL is reported that late.
pub(crate) const OFFER_BACKUP_FOR: Duration = Duration::from_secs(3);
/// How often the node that began a backup says that it is still there. Its lease is five times as long.
pub(crate) const RENEW_BACKUP_EVERY: Duration = Duration::from_secs(3);
/// For how long a failed request to a store is repeated, before that is reported.
pub(crate) const RETRY_STORE_FOR: Duration = Duration::from_secs(5);
/// A store that takes this long over one file has hung. The largest files have some tens of megabytes.
pub(crate) const STORE_TIMEOUT: Duration = Duration::from_secs(120);
/// The archive's pause after a failure, so that an outage does not fill the log with reports.
pub(crate) const RETRY_ARCHIVE_AFTER: Duration = Duration::from_secs(3);
/// How often the keeper reads back what the archive has gained. Segments are cut no more often.
pub(crate) const AUDIT_ARCHIVE_EVERY: Duration = Duration::from_secs(1);
/// A share of copying passes to another node this often, since only one node may be cut off from the store.
pub(crate) const PASS_ON_COPYING_EVERY: Duration = Duration::from_secs(10);
/// How often a node signs a store's folder again, in case that has been mounted or emptied.
pub(crate) const SIGN_STORE_EVERY: Duration = Duration::from_secs(1);
/// While a periodic backup is due and has not begun, one more node tries it this often.
pub(crate) const STAND_IN_FOR_KEEPER_EVERY: Duration = Duration::from_secs(1);
/// A build's first backup that is this long overdue counts as a gap in the archive.
pub(crate) const LATE_FIRST_BACKUP: Duration = Duration::from_secs(5);
/// An archive that is this far behind is reported as failing, and is ended if the disks run short.
pub(crate) const LATE_ARCHIVE: Duration = Duration::from_secs(10);

/// How often a node that restores a backup asks again for fragments, in case its request was lost.
pub(crate) const ASK_FOR_FRAGMENTS_EVERY: Duration = Duration::from_secs(1);
