//! The rules against a model of two connectors, each of which may pause between any two steps.

use fastrand::Rng;

use super::*;
use crate::peers::pending::{Part, Row};
use crate::repeats::tests::an_event_and_its_repeat;

const PAIRS: usize = 3;

fn pair(number: usize) -> Pair {
    Pair::of(&["a".into(), number.to_string().into()], false)
}

/// A topic of one partition, and its connector.
#[derive(Default)]
struct Side {
    /// Each one's pair and timestamp.
    records: Vec<(usize, i64)>,
    landed: usize,
    taken: usize,
    applied: usize,
    /// How many of the peer's records its last round has seen.
    seen: usize,
    /// `taken` and `seen` of a round that is not yet written.
    decided: Option<(usize, usize)>,
}

impl Side {
    fn pending(&self) -> Pending {
        let rows = self.records[..self.landed].iter().zip(0..);
        let mut part = Part::default();
        part.rows.extend(rows.map(|(it, offset)| Row {
            offset,
            time: it.1,
            about: About::Pair(pair(it.0)),
            is_event: true,
        }));
        (part.applied, part.taken) = (self.applied as i64, self.taken as i64);
        (part.next, part.end) = (self.landed as i64, self.landed as i64);
        Pending { partitions: vec![part] }
    }

    fn candidates(&self, peer: &Side) -> Vec<Candidate> {
        let all = untaken(&self.pending()).into_iter();
        all.map(|it| Candidate { is_seen: it.offset < peer.seen as i64, ..it }).collect()
    }
}

#[test]
fn timestamps_decide_the_sums_however_late_a_link_lands_and_whenever_a_connector_pauses() {
    for seed in 0..2000 {
        let (mut dice, mut sides) = (Rng::with_seed(seed), [Side::default(), Side::default()]);
        let (mut expected, mut sums, mut cleared) = ([0; PAIRS], [0; PAIRS], Vec::new());
        for time in 0..12 {
            let (side, number) = (dice.usize(..2), dice.usize(..PAIRS));
            sides[side].records.push((number, time));
            expected[number] = if side == 0 { expected[number] + 1 } else { 0 };
        }
        sides[0].records.sort_by_cached_key(|it| it.1 + dice.i64(0..6));
        for _ in 0..2000 {
            let (index, [links, unlinks]) = (dice.usize(..2), &sides);
            let (ours, theirs) = (&sides[index], &sides[1 - index]);
            if dice.usize(..3) == 0 {
                let next = |side: &Side| side.records.get(side.landed).map_or(i64::MAX, |it| it.1);
                let lands = next(ours) < if index == 0 { next(unlinks) } else { i64::MAX };
                sides[index].landed += usize::from(lands);
            } else if ours.applied < ours.taken {
                let sum = &mut sums[ours.records[ours.applied].0];
                *sum =
                    if index == 0 { *sum + u32::from(!cleared.contains(&ours.applied)) } else { 0 };
                sides[index].applied += 1;
            } else if let Some(round) = ours.decided {
                ((sides[index].taken, sides[index].seen), sides[index].decided) = (round, None);
            } else if ours.taken < ours.landed {
                let (rows, pending) = (ours.candidates(theirs), theirs.pending());
                let mut ruling = Ruling::default();
                if index == 0 {
                    let reached = links.records[..links.taken].iter().map(|it| it.1).max();
                    ruling = for_links(&rows, &pending, reached.unwrap_or(i64::MIN), None);
                } else {
                    ruling.held_from = for_unlinks(&rows, &pending, &pending.ends());
                }
                let goes =
                    |it: &&Candidate| ruling.held_from.is_none_or(|held| it.times.latest < held);
                let taken = ours.taken + rows.iter().filter(goes).count();
                cleared
                    .extend(ruling.cleared.iter().map(|it| it.1 as usize).filter(|&it| it < taken));
                sides[index].decided = Some((taken, theirs.landed));
            }
        }
        assert!(sides.iter().all(|it| it.applied == it.records.len()), "seed {seed} is stuck");
        assert_eq!(sums, expected, "seed {seed}");
    }
}

/// Whether a link is left out that lies between an unlink and its repeat, of which so many are `taken`.
fn is_cleared_by_a_repeat(taken: usize, is_event: bool) -> bool {
    let side =
        |records: Vec<_>| Side { landed: records.len(), seen: 9, records, ..Side::default() };
    let unlinks = Side { taken, applied: taken, ..side(vec![(0, 0), (0, 20)]) };
    let mut pending = unlinks.pending();
    pending.partitions[0].rows[1].is_event = is_event;
    pending.discount_repeats(&an_event_and_its_repeat());
    let links = side(vec![(1, 30), (0, 10)]).candidates(&unlinks);
    !for_links(&links, &pending, 0, None).cleared.is_empty()
}

#[test]
fn an_unlink_that_was_left_out_as_a_repeat_clears_no_link() {
    assert!(!is_cleared_by_a_repeat(2, true));
    assert!(is_cleared_by_a_repeat(2, false), "a plain row among repeats is applied");
}

#[test]
#[should_panic = "the link is lost"]
fn known_bug_a_repeated_unlink_that_is_in_no_round_yet_drops_a_late_link() {
    assert!(!is_cleared_by_a_repeat(1, true), "the link is lost");
}

#[test]
fn a_link_waits_for_an_unlink_behind_a_later_one_unless_that_waits_for_the_link() {
    let side =
        |records: Vec<_>| Side { landed: records.len(), seen: 9, records, ..Side::default() };
    for (later, waits) in [(1, true), (0, false)] {
        let (links, unlinks) = (side(vec![(0, 10)]), side(vec![(later, 15), (0, 0)]));
        let stuck = stuck_at(&unlinks.pending(), &links.pending());
        let ruling = for_links(&links.candidates(&unlinks), &unlinks.pending(), 0, stuck);
        assert_eq!(ruling.held_from.is_some(), waits);
    }
}
