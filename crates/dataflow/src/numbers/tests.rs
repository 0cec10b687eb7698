//! Lists of every kind come back as they were, and take little more than their information.

use fastrand::Rng;

use super::*;

const LONGEST: usize = 1 << 14;

fn written(numbers: &[u64], hints: &[u64]) -> Vec<u8> {
    let mut bytes = Vec::new();
    write(numbers, hints, &mut bytes);
    bytes
}

/// Numbers and their hints, which are a random mix of every kind that the writer knows.
fn any_list(random: &mut Rng) -> (Vec<u64>, Vec<u64>) {
    let count = [0, 1, 2, 31, 33, 200, 1593, LONGEST][random.usize(..8)];
    let (kinds, widest, nearest) = (random.u8(1..=5), random.u32(..=64), random.u32(..=40));
    let below = |random: &mut Rng, width| random.u64(..).unbounded_shr(64 - width);
    let (hints, mut last) = (Vec::from_iter((0..count).map(|_| below(random, widest))), 0u64);
    let numbers = hints.iter().map(|&hint| {
        let width = random.u32(..=nearest);
        let distance = below(random, width);
        let step = if random.bool() { distance } else { distance.wrapping_neg() };
        last = match random.u8(..kinds) {
            0 => distance,
            1 => last.wrapping_add(step),
            2 => hint.wrapping_add(step),
            3 => [0, 1 << 31, 1 << 63, u64::MAX][random.usize(..4)],
            _ => below(random, widest),
        };
        last
    });
    let numbers = numbers.collect();
    (numbers, if random.u8(..4) == 0 { Vec::new() } else { hints })
}

#[test]
fn any_list_comes_back_and_never_takes_more_than_in_one_width() {
    for seed in 0..600 {
        let (numbers, hints) = any_list(&mut Rng::with_seed(seed));
        let mut bytes = written(&numbers, &hints);
        let widest = width(numbers.iter().copied().max().unwrap_or(0)) as usize;
        assert!(bytes.len() <= 1 + (numbers.len() * widest).div_ceil(8), "{seed}");
        bytes.push(7);
        let mut rest = &bytes[..];
        assert!(
            read(&mut rest, numbers.len(), &hints).unwrap() == numbers && rest == [7],
            "{seed}"
        );
    }
}

#[test]
fn symbols_come_back_however_many_and_however_uneven_they_are() {
    for seed in 0..600 {
        let random = &mut Rng::with_seed(seed);
        let count = [0, 1, 31, 32, 35, 257, 3001, LONGEST][random.usize(..8)];
        let (usual, rare_one_in, last) = (random.u8(..), 1 << random.u32(..15), random.u8(..) | 1);
        let any = |_| if random.u32(..rare_one_in) == 0 { !random.u8(..=last) } else { usual };
        let (list, mut bytes) = (Vec::from_iter((0..count).map(any)), Vec::new());
        symbols::write(&list, &mut bytes);
        let mut rest = &bytes[..];
        assert!(symbols::read(&mut rest, count).unwrap() == list && rest.is_empty(), "{seed}");
        assert!(bytes.len() <= count + 1, "{seed}");
    }
}

#[test]
fn a_list_takes_under_a_bit_for_each_number_beyond_its_information() {
    let random = &mut Rng::with_seed(1);
    let hints = Vec::from_iter((0..4000).map(|_| random.u64(1 << 30..1 << 40)));
    let bits = |numbers: Vec<u64>| 8.0 * written(&numbers, &hints).len() as f64 / 4000.0;
    let mut last = 1 << 40;
    let mut ascend = |_| {
        last += random.u64(..64);
        last
    };
    assert!(bits((0..4000).map(&mut ascend).collect()) < 7.0);
    assert!(bits(hints.iter().map(|it| it - random.u64(..16)).collect()) < 5.0);
    assert!(bits((0..4000).map(|_| u64::from(random.u8(..50) == 0) << 60).collect()) < 1.9);
    assert!(bits(vec![0; 4000]) < 0.01);
}

#[test]
fn a_list_that_is_cut_short_is_refused_and_no_damage_causes_a_panic() {
    for seed in 0..300 {
        let random = &mut Rng::with_seed(seed);
        let (numbers, hints) = any_list(random);
        let mut bytes = written(&numbers, &hints);
        for end in [bytes.len() - 1, random.usize(..bytes.len())] {
            assert!(read(&mut &bytes[..end], numbers.len(), &hints).is_err(), "{seed}");
        }
        for _ in 0..4 {
            let at = random.usize(..bytes.len().min(100));
            bytes[at] = random.u8(..);
            _ = read(&mut &bytes[..], numbers.len(), &hints);
        }
    }
}
