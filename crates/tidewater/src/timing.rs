//! How long the commands wait, and how often they ask. None of this affects safety.

use std::time::Duration;

/// How often a local cluster's processes are looked at. That is cheap, and tests wait on it.
pub(crate) const LOCAL_POLL: Duration = Duration::from_millis(20);

/// How often `form` and `up` ask every node whether it is ready. Someone is waiting at a terminal.
pub(crate) const FORMING_POLL: Duration = Duration::from_millis(50);

/// How often a job change or an upgrade is asked about. No epoch is computed until it ends.
pub(crate) const HANDOVER_POLL: Duration = Duration::from_millis(100);

/// How long an upgrade waits for an epoch to try the new build on, beyond the timer's. A recovery may take as long.
pub(crate) const NEXT_EPOCH_SLACK: Duration = Duration::from_secs(30);

/// How often a change of size is asked about. It copies every blob, so it takes seconds at least.
pub(crate) const RESIZE_POLL: Duration = Duration::from_millis(500);

/// How long a node has to answer a question that costs it nothing. While a cluster forms, this
/// doubles each time that one does not, since it may only be busy.
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_millis(250);

/// Where that doubling stops, so that a node which comes up late is still soon noticed.
pub(crate) const LONGEST_PROBE_TIMEOUT: Duration = Duration::from_secs(4);

/// How long `status` and `watch` try to reach a cluster, so that a mistyped address is soon reported.
pub(crate) const FIRST_CONTACT_TIMEOUT: Duration = Duration::from_secs(3);

/// How long `audit` tries each node for its refusals, before it goes on without them.
pub(crate) const AUDIT_PATIENCE: Duration = Duration::from_secs(5);

/// How long `status` waits for nodes that are up to form their cluster, or to elect a leader.
pub(crate) const WAIT_FOR_MAJORITY: Duration = Duration::from_secs(15);

/// How long a change of nodes gives the leader's heartbeats to tell every node which members are up.
pub(crate) const WAIT_FOR_NEWS_OF_MEMBERS: Duration = Duration::from_secs(2);

/// How long `form` waits for every node to be up and empty.
pub(crate) const FORMING_TIMEOUT: Duration = Duration::from_secs(60);

/// How long the last nodes then get to catch up, so that a client can use any of them at once.
pub(crate) const WAIT_FOR_THE_REST: Duration = Duration::from_secs(5);

/// How long a cluster that has formed before may take to be ready, before that is worth a word.
pub(crate) const USUAL_START: Duration = Duration::from_secs(10);

/// How long a local cluster has to become ready. It is generous, since tests share their machine.
pub(crate) const READY_WITHIN: Duration = Duration::from_secs(90);

/// How long a local cluster's nodes have to stop. A node gives its requests three seconds to finish.
pub(crate) const STOP_WITHIN: Duration = Duration::from_secs(8);

/// How often a node looks at its own size. A load can grow it by a tenth in that time.
pub(crate) const MEMORY_POLL: Duration = Duration::from_millis(250);

/// A shorter shortage of memory, in a process that has room, is only a load that has got ahead of the
/// workers.
pub(crate) const LASTING_SHORTAGE: Duration = Duration::from_secs(1);

/// How long `load` is refused before it closes the open epoch early. A job that is only behind makes
/// room sooner, and each further epoch costs it memory.
pub(crate) const REFUSED_BEFORE_CLOSE: Duration = Duration::from_secs(10);

/// How long it waits for an epoch that other producers are filling. They may have stopped for good.
pub(crate) const WAIT_FOR_OTHERS_CLOSE: Duration = Duration::from_secs(120);

/// How often it looks at the cluster during either wait.
pub(crate) const LOAD_POLL: Duration = Duration::from_secs(1);

/// How long a slice of a load should take. The cluster may let two in beyond its limit on unsaved work.
pub(crate) const SLICE_TIME: Duration = Duration::from_secs(3);

/// The longest period of a timer for whose close a slice waits.
pub(crate) const LONGEST_AWAITED_TIMER: Duration = Duration::from_secs(1);

/// How often `backup` asks whether the nodes have finished.
pub(crate) const BACKUP_POLL: Duration = Duration::from_millis(200);

/// How long another program may take to start, or over one sample of a few rows, before it counts as hung.
pub(crate) const SAMPLE_TIMEOUT: Duration = Duration::from_secs(10);

/// Often enough to tell a slow load from a stuck one, and seldom enough that a log stays short.
pub(crate) const PROGRESS_LINE_EVERY: Duration = Duration::from_secs(10);
