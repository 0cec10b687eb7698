//! The kinds of fault, and which of them a run has.

use std::fmt;
use std::time::Duration;

use clap::ValueEnum;

use crate::cluster::random::{Random, seconds};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    Crash,
    /// Every machine loses power at once, and each comes back in its own time.
    Blackout,
    Pause,
    Slow,
    /// The clock leaps ahead, or runs at anything from half to twice the true rate.
    Clock,
    /// The victims can talk only among themselves.
    Partition,
    /// The victims are deaf to the others, or mute.
    OneWay,
    /// Some of the victims' links are cut, each in one direction or both.
    Partial,
    /// Nothing is lost, but it arrives only when each link clears, in its own time.
    Clog,
    /// Connections break, losing what was in flight, and are soon made again.
    Reset,
    Lossy,
    DiskFull,
    DiskHung,
    FailedSync,
    Wiped,
    /// The disk goes back in time, with no trace of that on it.
    RolledBack,
    CorruptLog,
    CorruptFragments,
    /// The disk goes back to before a time in which all nodes were in touch, so that any other node
    /// can expose it.
    Rewound,
    /// Fragments are deleted under a running node, which is told only that something has changed.
    DeletedFragments,
    /// The machine is restored from a backup, with its configuration. Its files are made anew, so it
    /// can tell that they are copies.
    Restored,
    /// One read or write of fragments hangs, while the disk finishes all the others.
    RequestHung,
}

impl FaultKind {
    pub const ALL: [FaultKind; 18] = {
        use FaultKind::*;
        [
            Crash,
            Blackout,
            Pause,
            Slow,
            Clock,
            Partition,
            OneWay,
            Partial,
            Clog,
            Reset,
            Lossy,
            DiskFull,
            DiskHung,
            FailedSync,
            Wiped,
            RolledBack,
            CorruptLog,
            CorruptFragments,
        ]
    };

    /// Those of edition 6. They are drawn apart, so that older seeds keep their faults.
    pub const LATER: [FaultKind; 2] = [FaultKind::Rewound, FaultKind::DeletedFragments];

    pub fn name(self) -> &'static str {
        match self {
            FaultKind::Crash => "fault crash",
            FaultKind::Blackout => "fault blackout",
            FaultKind::Pause => "fault pause",
            FaultKind::Slow => "fault slow machine",
            FaultKind::Clock => "fault clock",
            FaultKind::Partition => "fault partition",
            FaultKind::OneWay => "fault one-way partition",
            FaultKind::Partial => "fault partial partition",
            FaultKind::Clog => "fault clogged links",
            FaultKind::Reset => "fault broken connections",
            FaultKind::Lossy => "fault lossy links",
            FaultKind::DiskFull => "fault full disk",
            FaultKind::DiskHung => "fault hung disk",
            FaultKind::RequestHung => "fault hung request",
            FaultKind::FailedSync => "fault failed sync",
            FaultKind::Wiped => "fault wiped disk",
            FaultKind::RolledBack => "fault rolled-back disk",
            FaultKind::CorruptLog => "fault corrupt log",
            FaultKind::CorruptFragments => "fault corrupt fragments",
            FaultKind::Rewound => "fault rewound disk",
            FaultKind::DeletedFragments => "fault deleted fragments",
            FaultKind::Restored => "fault restored machine",
        }
    }

    pub fn damage(self) -> Option<Damage> {
        match self {
            FaultKind::RolledBack => Some(Damage::Hidden),
            FaultKind::Wiped
            | FaultKind::CorruptLog
            | FaultKind::CorruptFragments
            | FaultKind::Rewound
            | FaultKind::Restored
            | FaultKind::DeletedFragments => Some(Damage::Evident),
            _ => None,
        }
    }
}

/// A kind of damage that makes a node count as failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Damage {
    /// The node can tell that something is missing or wrong, by looking or by asking any other.
    Evident,
    /// The disk is as it once really was, and perhaps only some of the other nodes can tell.
    Hidden,
}

/// The faults of one run, and the phases that follow them.
#[derive(Clone, Debug, Default)]
pub struct FaultPlan {
    pub kinds: Vec<FaultKind>,
    pub lasts: Duration,
    pub longest_gap: Duration,
    pub longest_fault: Duration,
    pub starts_while_forming: bool,
    /// Whether every machine comes back at the end, and the cluster must repair itself.
    pub repairs_everything: bool,
    /// Whether the run ends with a copy of every disk being put back.
    pub restores_cold_copy: bool,
    /// Whether nodes talk over connections, and the run ends with a machine resumed from a snapshot.
    pub resumes_a_machine: bool,
    /// Whether the ending waits for a leader that it can take away.
    pub awaits_leader: bool,
    /// Whether some batches are held up just after the leader has forecast them.
    pub upsets_forecasts: bool,
    /// Whether new builds are brought in by rolling upgrades.
    pub has_rollouts: bool,
    /// Whether some disks become slow during the fault phase.
    pub slows_disks: bool,
    /// Whether the recovery is followed by a restart on slow disks.
    pub ends_on_slow_disks: bool,
    /// Whether the machines that linger do so with links that lose packets.
    pub stays_lossy: bool,
}

impl FaultPlan {
    pub fn draw(random: &mut Random, machines: u32) -> FaultPlan {
        let share = random.pick(&[0.2, 0.5, 1.0]);
        let mut kinds: Vec<FaultKind> =
            FaultKind::ALL.into_iter().filter(|_| random.chance(share)).collect();
        kinds.push(random.pick(&FaultKind::ALL));
        // Long enough for an uncommitted fragment to expire, which takes a minute.
        let is_long = random.one_in(25) && machines <= 16;
        FaultPlan {
            has_rollouts: false,
            kinds,
            lasts: if is_long { seconds(120) } else { seconds(3) + random.up_to(seconds(30)) },
            longest_gap: random.pick(&[seconds(1), seconds(3), seconds(8)]),
            longest_fault: if is_long {
                seconds(90)
            } else {
                random.pick(&[seconds(3), seconds(15)])
            },
            starts_while_forming: random.one_in(8),
            repairs_everything: false,
            restores_cold_copy: false,
            resumes_a_machine: false,
            awaits_leader: false,
            upsets_forecasts: false,
            slows_disks: false,
            ends_on_slow_disks: false,
            stays_lossy: false,
        }
    }
}

/// What becomes of the machines outside the bare majority that is healed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Ending {
    /// They are destroyed.
    Destroyed,
    /// They are destroyed, and the leader is among them if the others are enough.
    LeaderDestroyed,
    /// Each stays broken in its own way: dead, paused, deaf, mute, lossy, or in touch with only some.
    Lingering,
}

impl fmt::Display for Ending {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("none is hidden").get_name())
    }
}
