//! What each kind of fault does to its victims.

use std::time::Duration;

use tidewater_cluster::NodeId;

use crate::cluster::random::{Random, millis, seconds};
use crate::cluster::scenario::FaultKind;
use crate::cluster::world::{Event, Path, TRUE_RATE, World};

fn extend(fault: &mut Duration, until: Duration) {
    *fault = until.max(*fault);
}

pub fn inject(
    world: &mut World,
    random: &mut Random,
    kind: FaultKind,
    victims: &[NodeId],
    until: Duration,
) {
    use FaultKind::*;
    match kind {
        Partition | OneWay | Partial | Clog | Reset | Lossy => {
            break_paths(world, random, kind, victims, until);
        }
        _ => victims.iter().for_each(|&victim| break_machine(world, random, kind, victim, until)),
    }
}

fn break_machine(
    world: &mut World,
    random: &mut Random,
    kind: FaultKind,
    id: NodeId,
    until: Duration,
) {
    let now = world.now();
    match kind {
        FaultKind::Crash
        | FaultKind::Wiped
        | FaultKind::RolledBack
        | FaultKind::Rewound
        | FaultKind::Restored
        | FaultKind::CorruptLog => world.crash(id, until),
        FaultKind::Blackout => {
            let back_at = now + random.up_to(until - now);
            world.crash(id, back_at);
        }
        _ => world.events.at(until, Event::Resume(id)),
    }
    let machine = &mut world.machines[id.index()];
    let disk = &mut machine.disk;
    match (kind, &mut machine.process) {
        (FaultKind::Pause, Some(_)) => extend(&mut machine.paused_until, until),
        (FaultKind::Slow, _) => extend(&mut machine.slow_until, until),
        (FaultKind::Clock, Some(process)) => {
            let leap =
                if random.bool() { random.spread(millis(10), seconds(100)) } else { millis(0) };
            process.clock.adjust(now, leap, random.u64(TRUE_RATE / 2..=2 * TRUE_RATE));
            world.schedule_step(id);
        }
        (FaultKind::DiskFull, _) => {
            extend(&mut disk.full_until, until);
            extend(&mut disk.log_full_until, if random.one_in(4) { until } else { now });
        }
        (FaultKind::DiskHung, _) => extend(&mut disk.hung_until, until),
        (FaultKind::RequestHung, _) => disk.hang_one_request(until, random),
        (FaultKind::FailedSync, _) => extend(&mut disk.failing_until, until),
        (FaultKind::Wiped, _) => disk.wipe(random),
        (FaultKind::RolledBack, _) => disk.roll_back(),
        (FaultKind::Restored, _) => disk.restore_copy(),
        (FaultKind::Rewound, _) => disk.rewind(),
        (FaultKind::DeletedFragments, process) => {
            disk.delete_fragments(random);
            process.iter_mut().for_each(|process| process.node.suspect_disk());
        }
        (FaultKind::CorruptLog, _) => disk.flip_bit_in_log(random),
        (FaultKind::CorruptFragments, _) => disk.flip_bits_in_fragments(random),
        _ => {}
    }
}

/// Breaks the paths between the victims and everyone else.
fn break_paths(
    world: &mut World,
    random: &mut Random,
    kind: FaultKind,
    victims: &[NodeId],
    until: Duration,
) {
    let now = world.now();
    let (is_deaf, share) = (random.bool(), random.pick(&[0.1, 0.3, 0.6]));
    let others: Vec<NodeId> = world.scenario.nodes().filter(|it| !victims.contains(it)).collect();
    let pairs = victims.iter().flat_map(|&victim| others.iter().map(move |&it| (victim, it)));
    for (victim, other) in pairs {
        let (inwards, outwards) = match kind {
            FaultKind::OneWay => (is_deaf, !is_deaf),
            FaultKind::Partial | FaultKind::Reset if !random.chance(share) => (false, false),
            FaultKind::Partial => {
                random.pick(&[(true, true), (true, true), (true, false), (false, true)])
            }
            _ => (true, true),
        };
        let until = match kind {
            FaultKind::Clog => now + random.up_to(until - now),
            FaultKind::Reset => until.min(now + random.up_to(millis(200))),
            _ => until,
        };
        for (from, to, is_hit) in [(other, victim, inwards), (victim, other, outwards)] {
            let Path { cut_until, stalled_until, lossy_until, .. } = world.network.path(from, to);
            let fault = match kind {
                FaultKind::Clog => stalled_until,
                FaultKind::Lossy => lossy_until,
                _ => cut_until,
            };
            extend(fault, if is_hit { until } else { now });
        }
    }
}
