//! An epoch closes when it is due, and gets the time at which it closed.

use std::time::Duration;

use tidewater_ledger::*;
use tidewater_progress::Epoch;

use crate::world::*;

/// What a right clock shows when the world begins.
pub const ORIGIN: Duration = Duration::from_secs(100_000);

pub fn with_clocks(nodes: usize, seed: u64, epoch_every: Option<Duration>) -> World {
    in_format(FORMAT, nodes, seed, epoch_every)
}

/// A cluster that is yet to finish its upgrade cannot [keep its own time](crate::own_time), and so holds its closes.
fn without_own_time(nodes: usize, seed: u64, epoch_every: Option<Duration>) -> World {
    in_format(OWN_TIME_SINCE_FORMAT - 1, nodes, seed, epoch_every)
}

fn in_format(format: u32, nodes: usize, seed: u64, epoch_every: Option<Duration>) -> World {
    let mut world =
        World::with(nodes, seed, |it| (it.epoch_every, it.format) = (epoch_every, format));
    world.machines.iter_mut().for_each(|machine| machine.clock_ahead = Some(ORIGIN));
    world.run_for(seconds(2));
    world
}

/// Asks `node` to close epoch 0 until it has, and checks that its time is not from before the first request.
fn insist_on_close(world: &mut World, node: usize, seed: u64) {
    let (asked_at, deadline) = (Timestamp(0) + (ORIGIN + world.now), world.now + seconds(30));
    while world.ledger(node).state().open_epoch() == Epoch(0) {
        world.ask(node, |ledger, now| ledger.close(Epoch(0), None, now));
        world.run_for(millis(2));
        assert!(world.now < deadline, "seed {seed}: it did not close");
    }
    let closed_at = world.ledger(node).state().closed_at(Epoch(0)).unwrap();
    assert!(closed_at + seconds(1) >= asked_at, "seed {seed}: {closed_at} is before {asked_at}");
    assert!(closed_at <= Timestamp(0) + (ORIGIN + world.now));
}

#[test]
fn the_first_close_of_a_new_cluster_has_a_time() {
    for seed in 0..24 {
        let nodes = [1, 3][seed as usize % 2];
        let mut world = World::switched_off(nodes, seed);
        // The default build would be the cluster's, and so raise the format, before any node had started.
        (world.config.epoch_every, world.config.build) = (None, Build(1));
        world.machines.iter_mut().for_each(|machine| machine.clock_ahead = Some(ORIGIN));
        (0..nodes).for_each(|node| world.start(node));
        world.form();
        insist_on_close(&mut world, 0, seed);
    }
}

#[test]
fn a_close_after_an_outage_has_a_time_from_after_it() {
    for seed in 0..24 {
        let mut world = with_clocks(3, seed, None);
        let nodes = world.leader_first();
        // All are paused, or all but the leader, or all but a follower.
        let paused = [&nodes[..], &nodes[1..], &nodes[..2]][seed as usize % 3];
        paused.iter().for_each(|&it| world.machines[it].paused_until = world.now + seconds(13));
        world.run_for(seconds(13));
        insist_on_close(&mut world, nodes[seed as usize % 2], seed);
    }
}

#[test]
fn one_slow_clock_does_not_backdate_a_close_after_an_election() {
    for seed in 0..24 {
        let mut world = with_clocks(5, seed, None);
        let nodes = world.leader_first();
        world.machines[nodes[1 + seed as usize % 4]].clock_ahead = Some(ORIGIN - seconds(7200));
        world.kill(nodes[0]);
        insist_on_close(&mut world, nodes[1], seed);
    }
}

#[test]
fn a_leader_whose_clock_leaps_ahead_goes_on_with_the_majoritys_time() {
    let mut world = with_clocks(3, 0, None);
    let leader = world.leader_first()[0];
    world.machines[leader].clock_ahead = Some(ORIGIN + seconds(7200));
    let began = world.now;
    insist_on_close(&mut world, leader, 0);
    assert!(world.now < began + seconds(2));
}

#[test]
fn a_leader_whose_clock_races_goes_on_with_the_majoritys_time() {
    for (nodes, rate) in [(3, 3), (3, 100), (5, 3), (5, 100)] {
        let mut world = with_clocks(nodes, 0, Some(millis(500)));
        let nodes = world.leader_first();
        nodes.get(4).into_iter().for_each(|&node| world.kill(node));
        for step in 0..1000 {
            world.machines[nodes[0]].clock_ahead = Some(ORIGIN + millis(20 * step * (rate - 1)));
            world.run_for(millis(20));
        }
        assert_last_close_is_recent(&world, nodes[0]);
    }
}

#[test]
fn changes_of_leader_neither_lengthen_nor_shorten_a_timed_epoch() {
    let mut world = with_clocks(3, 0, Some(seconds(45)));
    for _ in 0..5 {
        world.run_for(seconds(38));
        let leader = world.leader_first()[0];
        world.start(leader);
        world.settle();
    }
    let state = world.ledger(0).state();
    assert_eq!(state.open_epoch(), Epoch(4));
    let closes = (0..4).map(|epoch| state.closed_at(Epoch(epoch)).unwrap());
    let times = Vec::from_iter([Timestamp(0) + ORIGIN].into_iter().chain(closes));
    assert!(
        times.windows(2).all(|it| (44_000..52_000).contains(&(it[1].0 - it[0].0))),
        "{times:?}"
    );
}

pub const YEAR: Duration = Duration::from_secs(365 * 86_400);

pub fn set_clocks(world: &mut World, nodes: &[usize], ahead: Duration) {
    nodes.iter().for_each(|&node| world.machines[node].clock_ahead = Some(ahead));
    world.run_for(seconds(3));
}

fn doubt_of_close(world: &mut World, node: usize) -> ClockDoubt {
    match world.close(node, world.ledger(node).state().open_epoch().0) {
        Err(Failure::Time(TimeObjection::Doubted(doubt))) => doubt,
        other => panic!("the close got {other:?}"),
    }
}

pub fn assert_last_close_is_recent(world: &World, node: usize) {
    let closed_at = world.ledger(node).state().last_closed_at().unwrap();
    let now = Timestamp(0) + (ORIGIN + world.now);
    assert!(closed_at <= now && now < closed_at + seconds(4), "{closed_at}, at {now}");
}

#[test]
fn a_brief_leap_of_most_clocks_closes_no_epoch_even_under_a_new_leader() {
    for seed in 0..6 {
        let mut world = without_own_time(3, seed, Some(millis(500)));
        let nodes = world.leader_first();
        let wrong = [&nodes[..], &nodes[1..], &nodes[..2]][seed as usize % 3];
        set_clocks(&mut world, wrong, ORIGIN + YEAR);
        assert!(matches!(doubt_of_close(&mut world, nodes[1]), ClockDoubt::Leapt(_)));
        nodes[..[1, 3][seed as usize % 2]].iter().for_each(|&node| world.start(node));
        world.run_for(seconds(30));
        set_clocks(&mut world, wrong, ORIGIN);
        assert_last_close_is_recent(&world, 0);
    }
}

#[test]
fn a_leap_is_believed_once_it_has_lasted_or_a_close_has_confirmed_it() {
    let mut world = without_own_time(1, 0, None);
    set_clocks(&mut world, &[0], ORIGIN + seconds(3600));
    doubt_of_close(&mut world, 0);
    world.run_for(seconds(17));
    world.close(0, 0).unwrap();
    set_clocks(&mut world, &[0], ORIGIN + YEAR);
    doubt_of_close(&mut world, 0);
    world.call(0, |ledger, now| ledger.close_at(Epoch(1), None, CloseAt::Now, now)).unwrap();
    world.close(0, 2).unwrap();
}

#[test]
fn a_slow_clock_in_a_bare_majority_holds_closes_until_it_is_set_or_outvoted() {
    for seed in 0..12 {
        let mut world = without_own_time(3, seed, None);
        let mut nodes = world.leader_first();
        nodes.rotate_left(seed as usize % 3);
        let [slow, sound, dead] = nodes[..] else { unreachable!() };
        let last = batch(0, Some(0));
        let vote = Vote::After(After::new(&last.input, &last.producer, 1));
        let part = Some(Part { index: 0, of: 1, vote });
        world.call(sound, |ledger, now| ledger.close(Epoch(0), part, now)).unwrap();
        set_clocks(&mut world, &[slow], ORIGIN - seconds(30));
        world.kill(dead);
        world.run_for(seconds(40));
        if seed >= 6 {
            [slow, sound].into_iter().for_each(|node| world.kill(node));
            world.run_for(seconds(60));
            [slow, sound].into_iter().for_each(|node| world.start(node));
            world.run_for(seconds(20));
        }
        assert_eq!(world.submit(sound, last), acknowledged(0));
        assert!(matches!(doubt_of_close(&mut world, sound), ClockDoubt::Behind(_)));
        assert_eq!(world.ledger(sound).state().open_epoch(), Epoch(0));
        match seed % 2 {
            0 => world.start(dead),
            _ => world.machines[slow].clock_ahead = Some(ORIGIN),
        }
        world.run_until("the close", |it| it.ledger(sound).state().open_epoch() == Epoch(1));
        assert_last_close_is_recent(&world, sound);
    }
}

#[test]
fn a_fast_clock_in_a_bare_majority_holds_nothing() {
    let mut world = with_clocks(3, 0, Some(millis(500)));
    let nodes = world.leader_first();
    set_clocks(&mut world, &nodes[1..2], ORIGIN + YEAR);
    world.kill(nodes[0]);
    world.run_for(seconds(10));
    assert_last_close_is_recent(&world, nodes[1]);
}

/// Restarts every node with clocks that are so far `ahead`.
pub fn restart_with_clocks(world: &mut World, ahead: Duration) {
    (0..3).for_each(|node| world.kill(node));
    set_clocks(world, &[0, 1, 2], ahead);
    (0..3).for_each(|node| world.start(node));
    world.settle();
}

#[test]
fn a_long_outage_is_no_leap_even_if_the_log_has_an_old_doubt() {
    let mut world = with_clocks(3, 0, None);
    [ORIGIN + YEAR, ORIGIN].into_iter().for_each(|it| set_clocks(&mut world, &[0, 1, 2], it));
    restart_with_clocks(&mut world, ORIGIN + seconds(86_400));
    world.close(0, 0).unwrap();
}

#[test]
fn a_leap_that_was_believed_and_set_back_is_doubted_again() {
    let mut world = without_own_time(3, 0, None);
    for _ in 0..2 {
        set_clocks(&mut world, &[0, 1, 2], ORIGIN + seconds(3600));
        doubt_of_close(&mut world, 0);
        world.run_for(seconds(20));
        set_clocks(&mut world, &[0, 1, 2], ORIGIN);
    }
}

#[test]
fn a_clock_that_was_slow_before_an_upgrade_is_shown_up_by_the_last_close() {
    let mut world = World::with(3, 0, |it| (it.epoch_every, it.format) = (None, 16));
    set_clocks(&mut world, &[0, 1, 2], ORIGIN);
    world.close(0, 0).unwrap();
    world.kill(2);
    set_clocks(&mut world, &[0], ORIGIN - seconds(3600));
    world.run_for(seconds(10));
    world.config.format = OWN_TIME_SINCE_FORMAT - 1;
    (0..2).for_each(|node| world.start(node));
    world.run_for(seconds(20));
    assert!(matches!(doubt_of_close(&mut world, 1), ClockDoubt::Behind(_)));
}

#[test]
fn a_brief_step_back_of_the_clocks_that_the_majority_needs_closes_no_epoch() {
    for seed in 0..12 {
        let mut world = with_clocks(3, seed, Some(millis(500)));
        let nodes = world.leader_first();
        let wrong = [&nodes[..], &nodes[1..], &nodes[..2], &nodes[1..2]][seed as usize % 4];
        if wrong.len() == 1 {
            world.kill(nodes[2]);
        }
        let step = seconds([4, 9, if wrong.len() == 1 { 6 } else { 100 }][seed as usize % 3]);
        set_clocks(&mut world, wrong, ORIGIN - step);
        world.run_for(seconds(8));
        assert!(matches!(doubt_of_close(&mut world, nodes[1]), ClockDoubt::SetBack(_)));
        set_clocks(&mut world, wrong, ORIGIN);
        assert_last_close_is_recent(&world, nodes[0]);
    }
}

#[test]
fn a_step_back_is_believed_once_it_has_lasted_or_a_close_has_confirmed_it() {
    let mut world = with_clocks(3, 0, None);
    set_clocks(&mut world, &[0, 1, 2], ORIGIN - seconds(100));
    doubt_of_close(&mut world, 0);
    world.run_for(seconds(14));
    world.close(0, 0).unwrap();
    set_clocks(&mut world, &[0, 1, 2], ORIGIN - seconds(90_000));
    world.run_for(seconds(30));
    doubt_of_close(&mut world, 0);
    world.call(0, |ledger, now| ledger.close_at(Epoch(1), None, CloseAt::Now, now)).unwrap();
    world.run_for(seconds(1));
    world.close(0, 2).unwrap();
}

#[test]
fn neither_a_minoritys_step_back_nor_the_end_of_a_leap_holds_a_close() {
    let mut world = with_clocks(3, 0, None);
    set_clocks(&mut world, &[0, 1, 2], ORIGIN + seconds(3600));
    world.run_for(seconds(20));
    set_clocks(&mut world, &[0, 1, 2], ORIGIN);
    world.close(0, 0).unwrap();
    restart_with_clocks(&mut world, ORIGIN);
    let leader = world.leader_first()[0];
    set_clocks(&mut world, &[leader], ORIGIN - seconds(100));
    world.close(0, 1).unwrap();
    assert_last_close_is_recent(&world, 0);
}

#[test]
fn one_node_that_ran_throughout_shows_up_the_clocks_of_a_majority_that_restarts() {
    for seed in 0..24 {
        let mut world = without_own_time(3, seed, Some(millis(500)));
        (0..2).for_each(|node| world.kill(node));
        set_clocks(&mut world, &[0, 1], [ORIGIN + YEAR, ORIGIN - seconds(100)][seed as usize % 2]);
        (0..2).for_each(|node| world.start(node));
        world.run_for(seconds(5));
        doubt_of_close(&mut world, 2);
        set_clocks(&mut world, &[0, 1], ORIGIN);
        assert_last_close_is_recent(&world, 2);
    }
}

#[test]
fn neither_a_loads_close_nor_the_end_of_a_replay_confirms_a_leap() {
    let mut world = without_own_time(1, 0, None);
    let close_at = |world: &mut World, epoch, at| {
        world.call(0, |ledger, now| ledger.close_at(Epoch(epoch), None, at, now))
    };
    let is_doubted = |it| matches!(it, Err(Failure::Time(TimeObjection::Doubted(_))));
    set_clocks(&mut world, &[0], ORIGIN + YEAR);
    assert!(is_doubted(world.call(0, |it, now| it.close_unvoted(
        Epoch(0),
        Some(CloseAt::Now),
        now
    ))));
    close_at(&mut world, 0, CloseAt::Time(Timestamp(0))).unwrap();
    assert!(is_doubted(close_at(&mut world, 1, CloseAt::Now)));
    close_at(&mut world, 1, CloseAt::Time(Timestamp(0) + ORIGIN + YEAR)).unwrap();
    close_at(&mut world, 2, CloseAt::Now).unwrap();
}

#[test]
fn one_stale_clock_after_an_outage_holds_the_right_time_only_briefly() {
    let week_later = ORIGIN + seconds(7 * 86_400);
    for seed in 0..24 {
        let mut world = with_clocks(3, seed, None);
        (0..3).for_each(|node| world.kill(node));
        set_clocks(&mut world, &[0, 2], week_later);
        (0..2).for_each(|node| world.start(node));
        world.run_for(seconds(6));
        match seed % 2 {
            0 => world.start(2),
            _ => set_clocks(&mut world, &[1], week_later),
        }
        // Any step must last 15 s, but a leap of a week would hold closes for ten minutes.
        world.run_for(seconds(3 + 15));
        world.close(0, 0).unwrap();
        assert!(world.ledger(0).state().last_closed_at() > Some(Timestamp(0) + week_later));
    }
}

#[test]
fn one_clock_from_before_the_log_does_not_make_an_outage_a_leap() {
    let week_later = ORIGIN + seconds(7 * 86_400);
    for seed in 0..12 {
        let mut world = without_own_time(3, seed, None);
        (0..3).for_each(|node| world.kill(node));
        set_clocks(&mut world, &[0, 2], week_later);
        set_clocks(&mut world, &[1], Duration::ZERO);
        (0..2).for_each(|node| world.start(node));
        world.run_for(seconds(6));
        assert!(matches!(doubt_of_close(&mut world, 0), ClockDoubt::Behind(_)));
        match seed % 3 {
            0 => world.start(2),
            1 => set_clocks(&mut world, &[1], week_later),
            _ => restart_with_clocks(&mut world, week_later),
        }
        world.run_for(seconds(3));
        world.close(0, 0).unwrap();
        assert!(world.ledger(0).state().last_closed_at() > Some(Timestamp(0) + week_later));
    }
}

#[test]
fn a_leap_must_last_however_long_a_slow_clock_has_held_closes() {
    for seed in 0..12 {
        let mut world = without_own_time(3, seed, Some(millis(500)));
        world.kill(2);
        set_clocks(&mut world, &[1], ORIGIN - seconds(100));
        for &node in &[1, 0][..seed as usize % 3] {
            world.start(node);
            world.run_for(seconds(10));
        }
        world.run_for(seconds(20));
        assert!(matches!(doubt_of_close(&mut world, 0), ClockDoubt::Behind(_)));
        world.start(2);
        set_clocks(&mut world, &[1, 2], ORIGIN + seconds(3600));
        world.run_for(seconds(3));
        assert!(matches!(doubt_of_close(&mut world, 0), ClockDoubt::Leapt(_)));
        set_clocks(&mut world, &[1, 2], ORIGIN);
        assert_last_close_is_recent(&world, 0);
    }
}

/// See `journal/bugs/leap-beside-a-fast-clock-after-an-outage.md`.
#[test]
fn a_brief_leap_is_doubted_though_no_majority_has_shared_a_time_since_an_outage() {
    let mut world = with_clocks(3, 0, Some(millis(500)));
    (0..3).for_each(|node| world.kill(node));
    set_clocks(&mut world, &[1], ORIGIN + YEAR);
    (0..2).for_each(|node| world.start(node));
    world.run_for(seconds(10));
    let next_year = Some(Timestamp(0) + ORIGIN + YEAR);
    assert!(world.ledger(0).state().last_closed_at() < next_year);
    set_clocks(&mut world, &[0], ORIGIN + YEAR);
    world.run_for(seconds(4));
    assert!(world.ledger(0).state().last_closed_at() < next_year, "the leap was believed");
    set_clocks(&mut world, &[0, 1], ORIGIN);
    assert_last_close_is_recent(&world, 0);
}

#[test]
fn a_leap_is_doubted_after_restarts_in_turn_beside_one_fast_clock() {
    for seed in 0..12 {
        let mut world = without_own_time(3, seed, Some(millis(500)));
        world.kill(2);
        set_clocks(&mut world, &[1, 2], ORIGIN + YEAR);
        for node in [1, 0, 2] {
            world.start(node);
            world.run_for(seconds(10));
        }
        assert!(matches!(doubt_of_close(&mut world, 0), ClockDoubt::Leapt(_)));
        set_clocks(&mut world, &[2], ORIGIN);
        assert_last_close_is_recent(&world, 0);
    }
}

#[test]
fn an_epoch_keeps_the_format_in_which_it_closed() {
    let mut world = World::with(3, 0, |it| (it.epoch_every, it.format) = (None, 16));
    set_clocks(&mut world, &[0, 1, 2], ORIGIN);
    world.close(0, 0).unwrap();
    world.config.format = FORMAT;
    restart_with_clocks(&mut world, ORIGIN);
    world.close(0, 1).unwrap();
    restart_with_clocks(&mut world, ORIGIN);
    assert_eq!([0, 1].map(|it| world.ledger(2).state().format_of(Epoch(it))), [16, FORMAT]);
}

pub fn take_step(world: &mut World, step: TimeStep) -> Result<Reply, Failure> {
    world.call(0, |ledger, now| ledger.take_time_step(step, now))
}

pub fn last_skipped(world: &World) -> Option<Skipped> {
    let state = world.ledger(0).state();
    state.skipped_by(Epoch(state.open_epoch().0 - 1))
}

#[test]
fn a_false_leap_skips_only_times_that_have_not_come_and_the_time_can_be_set_back() {
    for seed in (0..12).chain((12..24).step_by(2)) {
        // An hour's leap is believed after 15 s in the older format, and any leap after an outage.
        let format = if seed % 2 == 0 && seed >= 12 { FORMAT } else { OWN_TIME_SINCE_FORMAT - 1 };
        let mut world = in_format(format, 3, seed, Some(millis(500)));
        assert_eq!(last_skipped(&world), None);
        let leap = if seed % 2 == 0 { YEAR } else { seconds(3600) };
        match seed % 2 {
            0 => restart_with_clocks(&mut world, ORIGIN + leap),
            _ => set_clocks(&mut world, &[0, 1, 2], ORIGIN + leap),
        }
        for _ in 0..5 {
            world.run_for(seconds(40));
            let leader = world.leader_first()[0];
            world.start(leader);
            world.settle();
            let (Skipped { after, through }, now) =
                (last_skipped(&world).unwrap(), Timestamp(0) + (ORIGIN + world.now));
            assert!(after <= now && now < after + seconds(120), "seed {seed}");
            assert!(through >= Timestamp(0) + (ORIGIN + leap), "seed {seed}");
        }
        let before = world.ledger(0).state().last_closed_at();
        take_step(&mut world, TimeStep::SetBack).unwrap();
        assert!(world.ledger(0).state().last_closed_at() >= before, "the clocks are still wrong");

        match seed / 2 % 2 {
            0 => restart_with_clocks(&mut world, ORIGIN),
            _ => set_clocks(&mut world, &[0, 1, 2], ORIGIN),
        }
        world.run_for(seconds(5));
        assert!(world.ledger(0).state().has_closed_ahead_of_clocks(), "seed {seed}");
        take_step(&mut world, TimeStep::SetBack).unwrap();
        for _ in 0..3 {
            world.run_for(seconds(5));
            assert_last_close_is_recent(&world, 0);
            assert_eq!(world.ledger(0).state().clock_warning(), None, "seed {seed}");
        }
        world.run_for(seconds(60));
        assert_eq!(last_skipped(&world), None, "seed {seed}");

        set_clocks(&mut world, &[0, 1, 2], ORIGIN + seconds(1800));
        match format < OWN_TIME_SINCE_FORMAT {
            true => assert!(matches!(doubt_of_close(&mut world, 0), ClockDoubt::Leapt(_))),
            false => assert_last_close_is_recent(&world, 0),
        }
    }
}

#[test]
fn a_true_leap_is_forgotten_after_its_own_length_or_on_request() {
    for is_requested in [false, true] {
        let mut world = with_clocks(3, 0, Some(millis(500)));
        restart_with_clocks(&mut world, ORIGIN + seconds(300));
        world.run_for(seconds(100));
        assert!(last_skipped(&world).is_some());
        if is_requested {
            take_step(&mut world, TimeStep::ForgetLeap).unwrap();
        }
        world.run_for(seconds(if is_requested { 2 } else { 250 }));
        assert_eq!((last_skipped(&world), world.ledger(0).state().has_leap()), (None, false));
    }
}

fn limit_time(world: &mut World, to: Option<Timestamp>) {
    world.call(0, |ledger, now| ledger.limit_time(to, now)).unwrap();
}

#[test]
fn after_an_outage_the_time_follows_its_limit_and_the_whole_leap_counts_as_skipped() {
    let mut world = with_clocks(3, 0, Some(millis(500)));
    let at = |hours: u64| Timestamp(0) + (ORIGIN + seconds(3600 * hours));
    limit_time(&mut world, Some(at(1)));
    world.run_for(seconds(5));
    assert_last_close_is_recent(&world, 0);
    restart_with_clocks(&mut world, ORIGIN + seconds(3600 * 10));
    for hours in [1, 4, 7] {
        limit_time(&mut world, Some(at(hours)));
        world.run_for(seconds(20));
        assert_eq!(world.ledger(0).state().last_closed_at(), Some(at(hours)));
        assert_eq!(last_skipped(&world).unwrap().through, at(hours));
        assert!(world.ledger(0).state().clock_warning().unwrap().contains("no later than"));
    }
    limit_time(&mut world, Some(at(2)));
    world.run_for(seconds(2));
    assert_eq!(world.ledger(0).state().last_closed_at(), Some(at(7)), "it never goes back");
    limit_time(&mut world, None);
    world.run_for(seconds(2));
    assert!(last_skipped(&world).unwrap().through > at(10));
    assert_eq!(world.ledger(0).state().clock_warning(), None);
}

#[test]
fn a_given_time_beyond_the_limit_is_refused_unless_a_vote_has_already_given_it() {
    let mut world = with_clocks(3, 0, None);
    let vote = |world: &mut World, index, at| {
        let (part, at) =
            (Some(Part { index, of: 2, vote: Vote::Now }), CloseAt::Time(Timestamp(at)));
        world.call(0, |ledger, now| ledger.close_at(Epoch(0), part, at, now))
    };
    limit_time(&mut world, Some(Timestamp(100)));
    let refusal = Failure::Time(TimeObjection::BeyondLimit(Timestamp(100)));
    assert_eq!(vote(&mut world, 0, 101), Err(refusal));
    vote(&mut world, 0, 100).unwrap();
    limit_time(&mut world, Some(Timestamp(50)));
    assert_eq!(world.ledger(0).state().latest_next_close(), Some(Timestamp(100)));
    vote(&mut world, 1, 100).unwrap();
    assert_eq!(world.ledger(0).state().last_closed_at(), Some(Timestamp(100)));
}

#[test]
fn of_two_nodes_that_move_the_limit_at_once_only_the_first_does() {
    let mut world = with_clocks(3, 0, None);
    let asked =
        [1, 2].map(|it| world.ask(0, |ledger, now| ledger.limit_time(Some(Timestamp(it)), now)));
    asked.into_iter().for_each(|it| _ = world.await_answer(it).unwrap());
    assert_eq!(world.ledger(0).state().time_limit(), Some(Timestamp(1)));
}
