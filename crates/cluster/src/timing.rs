//! Every duration in this crate, with its reason.
//!
//! Three are settings: the latency target, the failure timeout and the heartbeat interval. Those that
//! depend on a setting are in [`Timings`], and those that depend on the time between closes are
//! functions of that `period`. None stands for the speed of a link or a disk, which is measured.

use std::time::Duration;

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

// The defaults of the settings.

/// What the main job must meet.
pub(crate) const LATENCY_TARGET: Duration = millis(300);
/// It outlasts an election, and saves most of the needless generations that twice as long would.
pub(crate) const FAILURE_TIMEOUT: Duration = millis(2500);
/// A dozen heartbeats in a row must be lost before a node is given up.
pub(crate) const HEARTBEAT_INTERVAL: Duration = millis(200);
/// Long enough to wait out the loss of one node in a small cluster.
pub(crate) const ASK_TIMEOUT: Duration = seconds(5);
/// Replaying takes up to twice this, which leaves most of a recovery's time for the restore.
pub(crate) const REPLAY_BUDGET: Duration = millis(1500);

/// The durations that follow from the settings.
#[derive(Clone, Copy)]
pub(crate) struct Timings {
    /// How often timers are looked at: a few times for each heartbeat.
    pub tick: Duration,
    /// Three missed heartbeats. One or two may merely have been lost.
    pub heartbeat_overdue: Duration,
    /// The leader repeats its reply for as long as it has news, so an old reply means nothing.
    pub reply_expiry: Duration,
    /// An epoch or a read that has got nowhere for this long is worth pinging about, this often.
    pub stalled: Duration,
    /// A node that is up answers pings, and so clears complaints about it, within this time.
    pub complaints_clear: Duration,
    /// The old leader, and any node that failed with it, had been silent for an election already when the
    /// new one took over.
    pub predecessor_silence: Duration,
    /// How long another node must want a different leader before this one resigns.
    pub opposition: Duration,
    /// However busy the cluster is, a node that is silent for this long is gone.
    pub longest_failure_timeout: Duration,
    /// A node that no leader has heard for this long seeks a detour. Any election is over by then.
    pub left_out: Duration,
    /// How long before a close is due, and after if it does not come, background work stops.
    pub close_margin: Duration,
    /// How long background work waits for an epoch. A job that is always late needs checkpoints too.
    pub longest_yield: Duration,
}

impl Timings {
    pub fn new(
        latency_target: Duration,
        failure_timeout: Duration,
        heartbeat: Duration,
    ) -> Timings {
        Timings {
            tick: heartbeat / 4,
            heartbeat_overdue: heartbeat * 3,
            reply_expiry: heartbeat * 5,
            stalled: failure_timeout / 5,
            complaints_clear: failure_timeout * 3 / 4,
            predecessor_silence: failure_timeout * 2 / 3,
            opposition: failure_timeout / 2,
            longest_failure_timeout: failure_timeout * 4,
            left_out: failure_timeout * 2,
            close_margin: latency_target / 2,
            longest_yield: latency_target * 5 / 3,
        }
    }
}

// Closes.

/// The default time between closes, assumed until two have been seen. A wrong guess costs little.
pub(crate) const USUAL_PERIOD: Duration = seconds(1);

/// Input that resumes after so long a silence owes nothing to the old rhythm.
pub(crate) fn rhythm_forgotten(period: Duration) -> Duration {
    period * 8
}

/// The most of a period that comes after the early cut-off, and the least that background work keeps.
pub(crate) fn share_of_period(period: Duration) -> Duration {
    period * 2 / 5
}

/// About how long so many nodes take to store an epoch's last batches and to commit its close.
pub(crate) fn close_lag(voters: u32) -> Duration {
    millis(20) * (voters / 16)
}

// Admission.

/// A batch that did not fit shows in a node's status for so long. Its client tries the others first.
pub(crate) const SHORTAGE_SHOWN: Duration = seconds(10);
/// A node that has asked to move the time's limit asks again after this long, if it has not moved.
pub(crate) const TIME_LIMIT_RETRY: Duration = Duration::from_secs(1);
/// How long input waits for the close that its checkpoint needs, before a replay is spent to do without.
/// Work that is unsaved waits as long for a close, before the last closed epoch is saved instead.
pub(crate) const WAIT_FOR_CLOSE: Duration = seconds(3);
/// The same, if the last closed epoch could not be saved a moment ago. Each try interrupts look-ups, so
/// until the disks have more room, each wait is four times the last, up to the longest.
pub(crate) const RETRY_EARLIER_CUT: Duration = seconds(15);
pub(crate) const LONGEST_RETRY_EARLIER_CUT: Duration = seconds(3600);
/// How long a little more room must last to cut that wait short. It too is four times as long each time.
pub(crate) const MORE_ROOM_LASTS: Duration = seconds(5);
/// How long a resize's copies keep out of a checkpoint's room, unless the leader says by then that input
/// waits for that checkpoint.
pub(crate) const COPIES_AWAIT_NEWS: Duration = seconds(3);
/// How long they do so even then, if no more of it is saved. The job may have halted.
pub(crate) const COPIES_AWAIT_CHUNK: Duration = seconds(30);
/// How long the disks must have refused an epoch's input before that is final. It outlasts the
/// fragments of batches that were never committed, whose room comes back after a minute.
pub(crate) const EPOCH_FULL_AFTER: Duration = seconds(90);
/// After so long without a refusal, that count begins again.
pub(crate) const REFUSALS_APART: Duration = seconds(30);
/// The unsaved work at which input waits. On a bare majority it takes up to twice as long, which leaves
/// a third of a recovery's time for noticing the failure and restoring.
pub(crate) const LONGEST_UNSAVED: Duration = seconds(10);
/// How long batches wait to be computed while a cut before them is on offer. It outlasts an election.
pub(crate) const OFFER_LAPSES_AFTER: Duration = seconds(5);
/// How long too much work stays unsaved for want of a close, before a replay is spent to save it.
pub(crate) const STRANDED_AFTER: Duration = seconds(60);
/// The same for work that is near its limit. By then any offer has lapsed, and the next cut is planned.
pub(crate) const STRANDED_NEAR_THE_LIMIT_AFTER: Duration =
    WAIT_FOR_CLOSE.saturating_add(OFFER_LAPSES_AFTER).saturating_add(RETRY_CHECKPOINT);
/// How long a member that is short of room for batches waits for a save, in case that should fail.
pub(crate) const WAIT_FOR_SAVE: Duration = seconds(15);
/// Input is paced once it could not go on for the rest of a save, even at a rate that takes so long to fill the limit.
/// That is about a quarter of what the workers can compute.
pub(crate) const ROOM_KEPT_FOR: Duration = seconds(60);
/// How far paced input may be ahead of its pace. An epoch of the usual length may then come in one burst.
pub(crate) const PACED_BURST: Duration = seconds(2);
/// The longest that pacing lets no input in. A batch that has waited for 5 s is refused.
pub(crate) const LONGEST_HOLD: Duration = seconds(3);
/// What a recovery has for its restore and its replay, once the failure has been noticed.
pub(crate) const RESTORE_AND_REPLAY: Duration = seconds(25);
/// The most of that to be set aside for the restore. It is judged by saves, which go more gently.
pub(crate) const LONGEST_RESTORE: Duration = seconds(10);
/// How often the timer closes an empty epoch while input waits for nothing but a save.
pub(crate) const CLOSE_WHILE_SAVING: Duration = seconds(5);

// Health.

/// How long a recovery may take once faults have stopped. For this long it comes before checkpoints,
/// and one that has taken no step for this long no longer counts as making progress.
pub(crate) const RECOVERY_PROMISE: Duration = seconds(30);
/// Round trips on a quiet network differ by this much for no lasting reason.
pub(crate) const ROUND_TRIP_JITTER: Duration = millis(3);
/// About how far back a node's signals reach, and so for how long a load shows in them after its end.
pub(crate) const SIGNALS_REMEMBERED: Duration = seconds(3);
/// A leader whose round trips are this much too long delays each epoch by more than an election would.
pub(crate) const SLOW_LEADER: Duration = millis(50);
/// A relief has helped once every replica has been on time for this long.
pub(crate) const RELIEF_PROOF: Duration = seconds(10);
/// The wait after a relief that has not helped. It doubles with each further one.
pub(crate) const RELIEF_BACKOFF: Duration = seconds(60);
/// The longest that a back-off keeps a node out, or a straggler in.
pub(crate) const LONGEST_BACKOFF: Duration = seconds(300);
/// Longer than any back-off, or a node would be forgiven for merely having been kept out.
pub(crate) const FORGIVEN_AFTER: Duration = seconds(900);
/// A member that has waited this long for one read says so, in case a broken link is the reason.
pub(crate) const STUCK_READ: Duration = seconds(8);
/// A link's losses are counted, and it is probed, in rounds of this length: about two of TCP's timeouts.
pub(crate) const LOSS_ROUND: Duration = millis(500);
/// A probe that takes longer may have waited for such a timeout, which is 200 ms at the least.
pub(crate) const LATE_PROBE: Duration = millis(150);
/// Links that are poor for so long are no aftermath of a clean cut, which is forgotten in 16 rounds.
pub(crate) const LASTING_LOSS: Duration = seconds(10);
/// How long after that a node gets no workers, whatever it lost them for.
pub(crate) const WAIT_AFTER_LOSS: Duration = seconds(40);
/// How long a node that has started stays unready while it waits for a place in a replica.
pub(crate) const WAIT_FOR_WORKERS: Duration = seconds(20);
/// A closed epoch that has waited this long is worth testing every node for. An election is over by then.
pub(crate) const EPOCH_OVERDUE: Duration = seconds(3);
/// The least time for which a node must stand out in those checkups. A hiccup is over sooner.
pub(crate) const CHECKUP_PATIENCE: Duration = seconds(5);
/// How often such a node is tested. Sound ones are tested ever more seldom, since a backlog may never end.
pub(crate) const CHECKUP_EVERY: Duration = seconds(1);
pub(crate) const LONGEST_BETWEEN_CHECKUPS: Duration = seconds(15);
/// How long the next checkup waits for the last to be answered. It doubles while none is.
pub(crate) const CHECKUP_AWAITED: Duration = millis(250);
/// A busy machine can take this long over a checkup, however quick its link.
pub(crate) const SLOW_CHECKUP: Duration = millis(50);
/// A node that has taken no step for this long is itself the one that failed.
pub(crate) const PAUSE: Duration = seconds(1);

/// Lateness counts towards relief only while it keeps coming. Three epochs on time end a run of it.
pub(crate) fn lateness_forgotten(period: Duration) -> Duration {
    period.max(USUAL_PERIOD) * 3
}

/// For how long a node without a leader takes that for an election, and not for being cut off.
pub(crate) fn election_allowance(election_timeout: Duration) -> Duration {
    election_timeout * 5
}

// Generations that can wait, such as the one that takes a node back.

/// A replay this short is not worth taking a checkpoint to avoid.
pub(crate) const SHORT_REPLAY: Duration = seconds(1);
/// None is started if it would replay for longer, unless a removal could otherwise wait for ever. The
/// checkpoint after such a replay is hurried.
pub(crate) const LONG_REPLAY: Duration = seconds(8);
/// How long one waits for a checkpoint before it settles for a longer replay.
pub(crate) const WAIT_FOR_CHECKPOINT: Duration = seconds(60);
/// How long it waits for its members to fetch the workers that are new to them.
pub(crate) const WAIT_FOR_PREPARATION: Duration = seconds(20);
/// How long a replica that is losing the race waits for the seal of its own save, unless input waits for that.
pub(crate) const WAIT_FOR_OWN_SEAL: Duration = seconds(10);
/// How long it waits for a backlog to clear. One that lasts longer needs the nodes on offer.
pub(crate) const WAIT_FOR_BACKLOG: Duration = seconds(30);
/// How long it waits for another replica to keep up. If that never does, nodes must still be removable.
pub(crate) const WAIT_FOR_COVER: Duration = seconds(300);

// Swapping a large replica's members for spares.

/// About how far back a member's burden reaches. Stolen time comes and goes within seconds.
pub(crate) const BURDEN_REMEMBERED: Duration = seconds(30);
/// The same for a spare's, as it falls. A machine looks better than it is while it has no workers.
pub(crate) const BURDEN_OF_SPARE_REMEMBERED: Duration = seconds(120);
/// For how long a node's shortest round trips say how quick its machine is. That outlasts a load.
pub(crate) const ROUND_TRIP_REMEMBERED: Duration = seconds(600);
/// The least time after the median member at which another is late with a save. That is the next epoch.
pub(crate) const LATE_WITH_SAVE: Duration = millis(1500);
/// How long a new cluster takes input before its first swap. Until then there is little to replay.
pub(crate) const FIRST_SWAP_AFTER: Duration = seconds(6);
/// How long a generation runs before a swap.
pub(crate) const SWAP_AFTER: Duration = seconds(60);
/// The same if it is losing the race. By then its members' stolen time is that of machines at work.
pub(crate) const SWAP_OF_LOSER_AFTER: Duration = seconds(10);
/// The same if it is the only one, so that announcements wait for the swap.
pub(crate) const SWAP_ALONE_AFTER: Duration = seconds(300);

// Checkpoints.

/// When a save is due to end, since the next replay grows meanwhile.
pub(crate) const SAVE_DEADLINE: Duration = seconds(20);
/// Increments that take this long may let their chain grow to twice its state, however slow a restore.
pub(crate) const SLOW_INCREMENT: Duration = millis(4500);
/// The least time that a saver has to catch up with another replica. It outlasts the notice of a failure.
pub(crate) const WAIT_FOR_SAVER: Duration = seconds(4);
/// A cut behind a shorter backlog is reached about as soon as one within it.
pub(crate) const LONG_BACKLOG: Duration = seconds(2);
/// For how long the speed that one save has measured is trusted by the next.
pub(crate) const SPEED_REMEMBERED: Duration = seconds(10);
/// How far a save may fall behind its deadline. Yielding to one epoch costs it under a second.
pub(crate) const SAVE_SLACK: Duration = seconds(2);
/// The most lost time that a save makes up. A long delay must not end in a long flood.
pub(crate) const MADE_UP_AT_MOST: Duration = seconds(4);
/// Background bytes that would take longer than this to finish would only wait in queues.
pub(crate) const LONGEST_QUEUE: Duration = millis(750);
/// The queue that an epoch can bear. Background work aims to end this long before it is in the way.
pub(crate) const SHORTEST_QUEUE: Duration = millis(40);
/// The least time that a delegate has to store a member's chunk. A burdened machine can take most of that.
pub(crate) const WAIT_FOR_DELEGATE: Duration = millis(1500);
/// For how long one that was late is then sent no more. That is several saves.
pub(crate) const LATE_DELEGATE_SHUNNED: Duration = seconds(30);
/// How long a replica waits for an older one to restore, or to gain on its backlog. One early is better than both late.
pub(crate) const HEAD_START: Duration = seconds(20);
/// How long a worker of an ended generation may take over its last step, before it is fetched instead.
pub(crate) const LAST_STEP: Duration = seconds(1);
/// How long trimming waits for a replica that is behind and not recovering.
pub(crate) const WAIT_FOR_REPLICA: Duration = seconds(60);
/// The same while input waits for that: enough for a replica that is only a moment behind.
pub(crate) const BRIEF_WAIT_FOR_REPLICA: Duration = seconds(2);
/// A bulk load is announced unsaved once a member has stored nothing for at least this long.
pub(crate) const BULK_LOAD_SAVE_TIMEOUT: Duration = seconds(15);
/// The rest between one checkpoint's failure and the next attempt.
pub(crate) const RETRY_CHECKPOINT: Duration = seconds(5);
/// The rest before a chunk is stored again, or taken again from a worker that was not ready.
pub(crate) const RETRY_CHUNK: Duration = millis(200);
/// While announcements are behind, repair gets the last fifth of each such cycle. It cannot stop
/// altogether, since a member that is cut off from some holders may need what it rebuilds.
pub(crate) const REPAIR_CYCLE: Duration = seconds(5);

// Requests.

/// How often a member repeats a word to the ledger that has not taken effect.
pub(crate) const REPEAT_EVERY: Duration = seconds(1);
/// The wait before a look-up asks again. It doubles, since a large answer may simply be on its way.
pub(crate) const FIRST_ASK_RETRY: Duration = millis(250);
/// For how long after its last bytes an unfinished answer is taken to be on its way. A connection
/// that is silent for so long is replaced, and a look-up then still has time to ask again.
pub(crate) const ARRIVAL_BELIEVED: Duration = seconds(2);
/// The longest that an upgrade waits for epochs to be tried on.
pub(crate) const WAIT_FOR_TRIAL_EPOCHS: Duration = seconds(25);
/// How long readers have, after a rollout's new build takes over, to finish the old one's last epochs.
pub(crate) const READERS_MOVE_ON: Duration = seconds(5);
/// For so many failure timeouts, the build that has taken over may have no generation. That outlasts a
/// restart, and leaves the other build time to restore within the promised 30 s.
pub(crate) const TIMEOUTS_UNTIL_RETREAT: u32 = 4;
/// How long a node of the wrong build goes on voting. The others may be of its build too, and can
/// only find that out while a majority is up.
pub(crate) const WRONG_BUILD_STOPS_AFTER: Duration = seconds(5);

// The overlay.

/// How long a node that was asked to send its heartbeats direct does so, before trying a relay again.
pub(crate) const DIRECT_FOR: Duration = seconds(5);
/// How long a receipt waits for a bundle to ride on.
pub(crate) const RECEIPT_DELAY: Duration = millis(50);
/// The least time between two urgent bundles: about one hop.
pub(crate) const URGENT_GAP: Duration = millis(2);
/// A dead relay must be got round, there and back, within an election's timeout.
pub(crate) const RECEIPT_TIMEOUT: Duration = millis(300);
/// How much longer fragments keep to a silent relay. A holder that is behind a dead one must be reached
/// before it counts as stalled.
pub(crate) const PAYLOAD_PATIENCE: Duration = millis(400);
/// Nobody waits for one bulk message, so those gather for longer.
pub(crate) const BULK_GAP: Duration = millis(20);
/// A corner gathers the bulk of others for a *tick* more, which grows with the number of savers. The longest
/// still lets a checkpoint's last fragments arrive before the close.
pub(crate) const BULK_TICK_PER_NODE: Duration = Duration::from_micros(400);
pub(crate) const LONGEST_BULK_TICK: Duration = millis(100);
/// A receipt for bulk, or for its confirmations, waits so many ticks more for a bundle to ride on.
pub(crate) const UNHURRIED_RECEIPT_TICKS: u32 = 4;
/// Two nodes talk directly once they have talked in every epoch for so long, and until they pause for so long.
pub(crate) const SHORT_CUT_EARNED_AFTER: Duration = seconds(3);
pub(crate) const SHORT_CUT_LAPSES_AFTER: Duration = millis(1500);
/// If many neighbours have lately been given up on and then answered, all are overloaded. Going round
/// them would add copies and connections to the load, so each such neighbour buys the rest this long.
pub(crate) const SLACK_PER_LATE_NEIGHBOUR: Duration = millis(150);
/// With more slack, a dead relay would outlast the failure timeout by too much.
pub(crate) const MOST_SLACK: Duration = seconds(3);
/// Overload comes in bursts, so a late neighbour is remembered across the gaps between them.
pub(crate) const LATE_NEIGHBOUR_REMEMBERED: Duration = seconds(8);

/// How long an epoch is held after a page of it, or a part of its export, was read.
pub(crate) const HOLD: Duration = Duration::from_secs(120);

/// How often every node is told of a hold that is in use. Workers keep more epochs than close in this time.
pub(crate) const HOLD_RENEWAL: Duration = Duration::from_secs(5);
