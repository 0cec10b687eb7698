//! The kinds of fault, and what each does to its victims.

use std::time::Duration;

use tidewater_cluster::NodeId;

use crate::cluster::dice::{millis, seconds};
use crate::cluster::world::{Damage, Event, Link, TRUE_RATE, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::cluster) enum Kind {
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
    RolledBack,
    CorruptLog,
    CorruptFragments,
    /// The disk goes back to before a calm that all shared, so that any other node can expose it.
    Rewound,
    /// Fragments are deleted under a running node, which is told only that something has changed.
    Robbed,
}

impl Kind {
    pub const ALL: [Kind; 18] = {
        use Kind::*;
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

    /// Those of edition 6. They are drawn apart, so that older seeds keep their storms.
    pub const LATER: [Kind; 2] = [Kind::Rewound, Kind::Robbed];

    pub(super) fn name(self) -> &'static str {
        match self {
            Kind::Crash => "fault crash",
            Kind::Blackout => "fault blackout",
            Kind::Pause => "fault pause",
            Kind::Slow => "fault slow machine",
            Kind::Clock => "fault clock",
            Kind::Partition => "fault partition",
            Kind::OneWay => "fault one-way partition",
            Kind::Partial => "fault partial partition",
            Kind::Clog => "fault clogged links",
            Kind::Reset => "fault broken connections",
            Kind::Lossy => "fault lossy links",
            Kind::DiskFull => "fault full disk",
            Kind::DiskHung => "fault hung disk",
            Kind::FailedSync => "fault failed sync",
            Kind::Wiped => "fault wiped disk",
            Kind::RolledBack => "fault rolled-back disk",
            Kind::CorruptLog => "fault corrupt log",
            Kind::CorruptFragments => "fault corrupt fragments",
            Kind::Rewound => "fault rewound disk",
            Kind::Robbed => "fault deleted fragments",
        }
    }

    pub(super) fn damage(self) -> Option<Damage> {
        match self {
            Kind::RolledBack => Some(Damage::Hidden),
            Kind::Wiped
            | Kind::CorruptLog
            | Kind::CorruptFragments
            | Kind::Rewound
            | Kind::Robbed => Some(Damage::Evident),
            _ => None,
        }
    }
}

fn extend(fault: &mut Duration, until: Duration) {
    *fault = until.max(*fault);
}

impl World {
    pub(super) fn inflict(&mut self, kind: Kind, victims: &[NodeId], until: Duration) {
        use Kind::*;
        match kind {
            Partition | OneWay | Partial | Clog | Reset | Lossy => {
                self.harm_links(kind, victims, until);
            }
            _ => victims.iter().for_each(|&victim| self.harm_machine(kind, victim, until)),
        }
    }

    pub(super) fn harm_machine(&mut self, kind: Kind, id: NodeId, until: Duration) {
        let now = self.now();
        match kind {
            Kind::Crash | Kind::Wiped | Kind::RolledBack | Kind::Rewound | Kind::CorruptLog => {
                self.crash(id, until)
            }
            Kind::Blackout => {
                let back_at = now + self.nemesis.dice.up_to(until - now);
                self.crash(id, back_at);
            }
            _ => self.agenda.at(until, Event::Resume(id)),
        }
        let (machine, dice) = (&mut self.machines[id.index()], &mut self.nemesis.dice);
        let disk = &mut machine.disk;
        match (kind, &mut machine.process) {
            (Kind::Pause, Some(_)) => extend(&mut machine.paused_until, until),
            (Kind::Slow, _) => extend(&mut machine.slow_until, until),
            (Kind::Clock, Some(process)) => {
                let leap =
                    if dice.bool() { dice.spread(millis(10), seconds(100)) } else { millis(0) };
                process.clock.adjust(now, leap, dice.u64(TRUE_RATE / 2..=2 * TRUE_RATE));
                self.schedule_step(id);
            }
            (Kind::DiskFull, _) => {
                extend(&mut disk.full_until, until);
                extend(&mut disk.log_full_until, if dice.one_in(4) { until } else { now });
            }
            (Kind::DiskHung, _) => extend(&mut disk.hung_until, until),
            (Kind::FailedSync, _) => extend(&mut disk.failing_until, until),
            (Kind::Wiped, _) => disk.wipe(dice),
            (Kind::RolledBack, _) => disk.roll_back(),
            (Kind::Rewound, _) => disk.rewind(),
            (Kind::Robbed, process) => {
                disk.delete_fragments(dice);
                process.iter_mut().for_each(|process| process.node.suspect_disk());
            }
            (Kind::CorruptLog, _) => disk.flip_bit_in_log(dice),
            (Kind::CorruptFragments, _) => disk.flip_bits_in_fragments(dice),
            _ => {}
        }
    }

    /// Harms the links between the victims and everyone else.
    fn harm_links(&mut self, kind: Kind, victims: &[NodeId], until: Duration) {
        let (now, dice) = (self.now(), &mut self.nemesis.dice);
        let (is_deaf, share) = (dice.bool(), dice.pick(&[0.1, 0.3, 0.6]));
        let others: Vec<NodeId> =
            self.scenario.nodes().filter(|it| !victims.contains(it)).collect();
        let pairs = victims.iter().flat_map(|&victim| others.iter().map(move |&it| (victim, it)));
        for (victim, other) in pairs {
            let (inwards, outwards) = match kind {
                Kind::OneWay => (is_deaf, !is_deaf),
                Kind::Partial | Kind::Reset if !dice.chance(share) => (false, false),
                Kind::Partial => {
                    dice.pick(&[(true, true), (true, true), (true, false), (false, true)])
                }
                _ => (true, true),
            };
            let until = match kind {
                Kind::Clog => now + dice.up_to(until - now),
                Kind::Reset => until.min(now + dice.up_to(millis(200))),
                _ => until,
            };
            for (from, to, is_hit) in [(other, victim, inwards), (victim, other, outwards)] {
                let Link { cut_until, stalled_until, lossy_until, .. } =
                    self.network.link(from, to);
                let fault = match kind {
                    Kind::Clog => stalled_until,
                    Kind::Lossy => lossy_until,
                    _ => cut_until,
                };
                extend(fault, if is_hit { until } else { now });
            }
        }
    }
}
