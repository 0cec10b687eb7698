//! While its clocks are in doubt, a cluster goes on closing epochs, at the true time.

use std::time::Duration;

use rand::Rng;
use tidewater_ledger::*;
use tidewater_progress::Epoch;

use crate::closing_times::*;
use crate::world::*;

const HOUR: Duration = Duration::from_secs(3600);

fn timed(nodes: usize, seed: u64) -> World {
    with_clocks(nodes, seed, Some(millis(500)))
}

fn warning(world: &World, node: usize) -> String {
    world.ledger(node).state().clock_warning().unwrap_or_default()
}

fn close_now(world: &mut World) {
    let open = world.ledger(0).state().open_epoch();
    world.call(0, |ledger, now| ledger.close_at(open, None, CloseAt::Now, now)).unwrap();
}

fn last_close(world: &World) -> Timestamp {
    world.ledger(0).state().last_closed_at().unwrap()
}

fn present(world: &World) -> Timestamp {
    Timestamp(0) + (ORIGIN + world.now)
}

#[test]
fn a_leap_of_most_clocks_is_never_believed_unasked_even_under_a_new_leader() {
    for seed in 0..12 {
        let mut world = timed(3, seed);
        let nodes = world.leader_first();
        let wrong = [&nodes[..], &nodes[1..], &nodes[..2]][seed as usize % 3];
        set_clocks(&mut world, wrong, ORIGIN + [seconds(55), HOUR, YEAR, HOUR][seed as usize % 4]);
        for &node in &nodes {
            world.run_for(seconds(100));
            assert_last_close_is_recent(&world, node);
            assert!(warning(&world, node).contains("leapt ahead"), "seed {seed}");
            world.start(node);
        }
        world.run_for(seconds(5));
        set_clocks(&mut world, wrong, ORIGIN);
        assert_last_close_is_recent(&world, 0);
        assert_eq!((warning(&world, 0), last_skipped(&world)), (String::new(), None));
    }
}

#[test]
fn a_close_confirms_a_leap_and_the_time_can_then_be_set_back() {
    for seed in 0..6 {
        let mut world = with_clocks(3, seed, None);
        for _ in 0..2 {
            set_clocks(&mut world, &[0, 1, 2], ORIGIN + HOUR);
            world.close(0, world.ledger(0).state().open_epoch().0).unwrap();
            assert_last_close_is_recent(&world, 0);
            close_now(&mut world);
            world.run_for(seconds(3));
            assert!(last_close(&world) > present(&world) + HOUR / 2);
            assert_eq!(warning(&world, 0), "");
            set_clocks(&mut world, &[0, 1, 2], ORIGIN);
            take_step(&mut world, TimeStep::SetBackLosingNothing).unwrap();
            assert_last_close_is_recent(&world, 0);
            world.run_for(seconds(3));
        }
    }
}

#[test]
fn neither_a_loads_close_nor_the_end_of_a_replay_confirms_a_leap() {
    let mut world = with_clocks(1, 0, None);
    set_clocks(&mut world, &[0], ORIGIN + YEAR);
    world.call(0, |it, now| it.close_unvoted(Epoch(0), Some(CloseAt::Now), now)).unwrap();
    assert_last_close_is_recent(&world, 0);
    let at = CloseAt::Time(last_close(&world));
    world.call(0, |ledger, now| ledger.close_at(Epoch(1), None, at, now)).unwrap();
    close_now(&mut world);
    assert_last_close_is_recent(&world, 0);
    close_now(&mut world);
    assert!(last_close(&world) > present(&world) + YEAR / 2);
}

#[test]
fn epochs_close_on_time_while_a_bare_majority_has_a_slow_clock() {
    for seed in 0..24 {
        let mut world = timed(3, seed);
        let mut nodes = world.leader_first();
        nodes.rotate_left(seed as usize % 3);
        let [slow, sound, dead] = nodes[..] else { unreachable!() };
        world.kill(dead);
        world.run_for(seconds(5));
        set_clocks(&mut world, &[slow], ORIGIN - [seconds(30), HOUR][seed as usize % 2]);
        world.run_for(seconds(5));
        [&[][..], &[slow], &[sound], &[slow, sound]][seed as usize / 6]
            .iter()
            .for_each(|&node| world.start(node));
        for _ in 0..3 {
            world.run_for(seconds(100));
            assert_last_close_is_recent(&world, sound);
            assert!(warning(&world, sound).contains("is slow"), "seed {seed}");
        }
        match seed % 2 {
            0 => world.start(dead),
            _ => world.machines[slow].clock_ahead = Some(ORIGIN),
        }
        world.run_for(seconds(5));
        assert_last_close_is_recent(&world, sound);
        assert_eq!(warning(&world, sound), "");
    }
}

#[test]
fn a_clock_from_before_the_log_has_no_say_after_an_outage() {
    let week = 7 * 24 * HOUR;
    for seed in 0..6 {
        let mut world = timed(3, seed);
        (0..3).for_each(|node| world.kill(node));
        set_clocks(&mut world, &[0, 2], ORIGIN + week);
        set_clocks(&mut world, &[1], Duration::ZERO);
        (0..2).for_each(|node| world.start(node));
        world.run_for(seconds(10));
        let (closed_at, now) = (last_close(&world), present(&world) + week);
        assert!(closed_at <= now && now < closed_at + seconds(4), "seed {seed}");
    }
}

#[test]
fn a_node_that_restarts_does_not_second_the_only_word_for_a_later_time() {
    for seed in 0..12 {
        let mut world = timed(3, seed);
        (1..3).for_each(|node| world.kill(node));
        // To node 1 this is just what it would be if both of node 0's clocks had raced.
        world.run_for(seconds(120));
        set_clocks(&mut world, &[1], ORIGIN - seconds(60));
        world.start(1);
        world.run_for(seconds(30));
        assert!(last_close(&world) + seconds(60) <= present(&world), "seed {seed}");
    }
}

#[test]
fn one_node_that_ran_throughout_keeps_the_time_for_a_majority_that_restarts() {
    for seed in 0..12 {
        let mut world = timed(3, seed);
        (0..2).for_each(|node| world.kill(node));
        set_clocks(&mut world, &[0, 1], ORIGIN + HOUR);
        (0..2).for_each(|node| world.start(node));
        world.run_for(seconds(60));
        assert_last_close_is_recent(&world, 2);
    }
}

#[test]
fn the_time_catches_up_when_clocks_that_were_believed_to_have_stepped_back_are_set_right() {
    for seed in 0..12 {
        let mut world = timed(3, seed);
        let wrong = [&[0, 1, 2][..], &[0, 1]][seed as usize % 2];
        set_clocks(&mut world, wrong, ORIGIN - [HOUR, seconds(100)][seed as usize / 2 % 2]);
        wrong.iter().take(seed as usize / 4).for_each(|&node| world.start(node));
        world.run_for(seconds(30));
        set_clocks(&mut world, wrong, ORIGIN);
        world.run_for(seconds(16));
        assert_last_close_is_recent(&world, 2);
        assert_eq!(warning(&world, 2), "", "seed {seed}");
    }
}

#[test]
fn the_time_catches_up_though_the_slow_clocks_had_passed_the_last_close() {
    for seed in 0..6 {
        let mut world = timed(3, seed);
        set_clocks(&mut world, &[0, 1, 2], ORIGIN - seconds(40));
        world.run_for(seconds([22, 50, 200][seed as usize % 3]));
        set_clocks(&mut world, &[0, 1, 2], ORIGIN);
        world.run_for(seconds(16));
        assert_last_close_is_recent(&world, 2);
        assert_eq!(warning(&world, 2), "", "seed {seed}");
    }
}

#[test]
fn a_leap_is_not_believed_after_a_slow_clock_or_after_restarts_beside_a_fast_one() {
    for seed in 0..12 {
        let mut world = timed(3, seed);
        world.kill(2);
        set_clocks(&mut world, &[1], [ORIGIN - seconds(100), ORIGIN + HOUR][seed as usize % 2]);
        for &node in &[1, 0][..seed as usize % 3] {
            world.start(node);
            world.run_for(seconds(10));
        }
        world.run_for(seconds(20));
        set_clocks(&mut world, &[2], ORIGIN + HOUR);
        world.start(2);
        set_clocks(&mut world, &[1], ORIGIN + HOUR);
        world.run_for(seconds(3));
        assert!(last_close(&world) <= present(&world), "seed {seed}");
        set_clocks(&mut world, &[1, 2], ORIGIN);
        world.run_for(seconds(16));
        assert_last_close_is_recent(&world, 0);
    }
}

#[test]
fn clocks_that_are_set_right_while_every_node_is_down_are_believed() {
    let mut world = timed(3, 0);
    set_clocks(&mut world, &[0, 1, 2], ORIGIN + YEAR);
    (0..3).for_each(|node| world.kill(node));
    world.run_for(seconds(120));
    restart_with_clocks(&mut world, ORIGIN);
    world.run_for(seconds(3));
    assert_last_close_is_recent(&world, 0);
    assert_eq!(warning(&world, 0), "");
}

#[test]
fn no_steps_ahead_or_restarts_of_one_node_at_a_time_bring_the_time_forward() {
    for seed in 0..40 {
        let mut world = timed(3, seed);
        for _ in 0..30 {
            let node = world.rng.gen_range(0..3);
            match world.rng.gen_range(0..5) {
                0 => world.start(node),
                step => {
                    let ahead = [Duration::ZERO, Duration::ZERO, HOUR, YEAR][step - 1];
                    world.machines[node].clock_ahead = Some(ORIGIN + ahead);
                }
            }
            let pause = seconds(world.rng.gen_range(6..30));
            world.run_for(pause);
            assert!(last_close(&world) <= present(&world), "seed {seed}");
            assert!(present(&world) < last_close(&world) + seconds(6), "seed {seed}");
        }
    }
}

#[test]
fn the_time_is_not_set_back_to_before_what_may_be_forgotten() {
    for is_short in [true, false] {
        let mut world = timed(3, 0);
        set_clocks(&mut world, &[0, 1, 2], ORIGIN + if is_short { seconds(55) } else { HOUR });
        close_now(&mut world);
        if !is_short {
            take_step(&mut world, TimeStep::ForgetLeap).unwrap();
        }
        set_clocks(&mut world, &[0, 1, 2], ORIGIN);
        let leapt_to = last_close(&world);
        assert_eq!(world.ledger(0).state().forgotten_until(), Some(leapt_to));
        take_step(&mut world, TimeStep::SetBackLosingNothing).unwrap();
        assert_eq!(last_close(&world), leapt_to);
        take_step(&mut world, TimeStep::SetBack).unwrap();
        assert_last_close_is_recent(&world, 0);
    }
}

#[test]
fn a_leap_while_every_node_is_down_is_not_believed_if_their_machines_have_run_on() {
    for seed in 0..12 {
        let nodes = Vec::from_iter(0..[3, 1, 5][seed as usize % 3]);
        let mut world = timed(nodes.len(), seed);
        for _ in 0..2 {
            nodes.iter().for_each(|&node| world.kill_process(node));
            set_clocks(&mut world, &nodes, ORIGIN + [seconds(55), YEAR][seed as usize % 2]);
            world.run_for(seconds(200));
            nodes.iter().for_each(|&node| world.start(node));
            world.run_for(seconds(20));
            assert_last_close_is_recent(&world, 0);
            assert!(warning(&world, 0).contains("leapt ahead"), "seed {seed}");
        }
        nodes.iter().for_each(|&node| world.kill_process(node));
        set_clocks(&mut world, &nodes, ORIGIN);
        nodes.iter().for_each(|&node| world.start(node));
        world.run_for(seconds(5));
        assert_last_close_is_recent(&world, 0);
        assert_eq!(warning(&world, 0), "", "seed {seed}");
    }
}

#[test]
fn a_restart_does_not_take_up_a_leap_that_has_been_undone() {
    for seed in 0..36 {
        let (mut world, all) = (timed(3, seed), [0, 1, 2]);
        restart_with_clocks(&mut world, ORIGIN + YEAR);
        world.run_for(seconds(5));
        let is_one_away = seed % 3 == 2;
        if is_one_away {
            world.kill_process(2);
        }
        set_clocks(&mut world, &all, ORIGIN);
        world.run_for(seconds(5));
        // A close only confirms the step, so the last epoch keeps the leap's time, and a second leap is none.
        match seed % 3 == 1 || seed / 3 % 2 == 0 {
            true => drop(take_step(&mut world, TimeStep::SetBack).unwrap()),
            false => close_now(&mut world),
        }
        world.run_for(seconds(10));
        match is_one_away {
            true => (0..2).for_each(|node| world.kill(node)),
            false => all.into_iter().for_each(|node| world.kill_process(node)),
        }
        set_clocks(&mut world, &all, ORIGIN + YEAR * (seed % 3 == 1).into());
        all[is_one_away.into()..].iter().for_each(|&node| world.start(node));
        world.run_for(seconds(10));
        let open = world.ledger(2).state().open_epoch();
        world.run_for(seconds(3));
        let state = world.ledger(2).state();
        assert!(state.open_epoch() > open, "seed {seed}: {}", warning(&world, 2));
        let time = state.time().unwrap();
        assert!(
            time <= present(&world) && present(&world) < time + seconds(4),
            "seed {seed}: {time}"
        );
    }
}

#[test]
fn a_true_outage_needs_no_operator_whichever_machines_have_been_rebooted() {
    for seed in 0..16 {
        let mut world = timed(3, seed);
        for node in 0..3 {
            if seed >> node & 1 == 0 { world.kill(node) } else { world.kill_process(node) }
        }
        world.run_for(24 * HOUR);
        (0..[3, 2][seed as usize / 8]).for_each(|node| world.start(node));
        world.run_for(seconds(5));
        assert_last_close_is_recent(&world, 0);
        assert_eq!(warning(&world, 0), "", "seed {seed}");
    }
}

#[test]
fn a_node_that_returns_with_a_slow_clock_keeps_the_time_if_its_machine_has_run_on() {
    for seed in 0..12 {
        let mut world = timed(3, seed);
        world.run_for(seconds(200));
        (1..3).for_each(|node| world.kill_process(node));
        world.run_for(seconds(120));
        set_clocks(&mut world, &[1], ORIGIN - seconds([30, 150, 3600][seed as usize % 3]));
        world.start(1);
        for _ in 0..3 {
            world.run_for(seconds(20));
            assert_last_close_is_recent(&world, 0);
        }
    }
}

#[test]
fn the_time_catches_up_though_the_leader_has_restarted_since_the_clocks_stepped_back() {
    for seed in 0..24 {
        let mut world = timed(3, seed);
        set_clocks(&mut world, &[0, 1, 2], ORIGIN - [HOUR, seconds(100)][seed as usize % 2]);
        world.run_for(seconds(30));
        let nodes = world.leader_first();
        match seed % 3 {
            0 => world.start(nodes[0]),
            1 => world.start(nodes[1]),
            _ => {
                nodes.iter().for_each(|&node| world.kill_process(node));
                nodes.iter().for_each(|&node| world.start(node));
            }
        }
        world.run_for(seconds(10));
        // The one that has been rebooted leads again.
        if seed % 3 < 2 {
            let rebooted = nodes[seed as usize % 3];
            while let [leader, ..] = world.leader_first()[..]
                && leader != rebooted
            {
                world.machines[leader].paused_until = world.now + seconds(4);
                world.run_for(seconds(8));
            }
        }
        set_clocks(&mut world, &[0, 1, 2], ORIGIN);
        world.run_for(seconds(16));
        assert_last_close_is_recent(&world, 2);
        assert_eq!(warning(&world, 2), "", "seed {seed}");
    }
}

/// It cannot be told from an outage. See `journal/bugs/a-leap-passed-for-an-outage.md`.
#[test]
#[should_panic(expected = "the leap is believed")]
fn known_bug_a_leap_during_a_reboot_of_every_machine_is_believed() {
    let mut world = timed(3, 0);
    restart_with_clocks(&mut world, ORIGIN + HOUR);
    world.run_for(seconds(5));
    assert!(last_close(&world) <= present(&world), "the leap is believed");
}

/// After a reboot, nothing shows which of two clocks is wrong. See `journal/bugs/a-slow-clock-in-a-bare-majority-stops-time.md`.
#[test]
#[should_panic(expected = "no epoch closed")]
fn known_bug_no_epoch_closes_if_a_node_that_the_majority_needs_returns_with_a_slightly_slow_clock()
{
    let mut world = timed(3, 0);
    (1..3).for_each(|node| world.kill(node));
    world.run_for(seconds(120));
    set_clocks(&mut world, &[1], ORIGIN - seconds(30));
    world.start(1);
    world.run_for(seconds(20));
    let open = world.ledger(0).state().open_epoch();
    world.run_for(seconds(30));
    assert!(world.ledger(0).state().open_epoch() > open, "no epoch closed");
}
