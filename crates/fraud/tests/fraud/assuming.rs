//! Look-ups as if some links existed, against a model that is given those links.

use std::collections::BTreeMap;

use fastrand::Rng;
use futures_util::FutureExt;
use tidewater::{Forgotten, Ids, TestSnapshot};
use tidewater_fraud::{Counts, Muted, Standing, assuming, standings_of};
use tidewater_rings::{Limits, Ring, rings_of};

use crate::histories::seeds;
use crate::model::{Model, Row};
use crate::trial::Trial;

fn standing(model: &Model, account: u64) -> Standing {
    let members = model.members(model.ring(account));
    let of_kind = |kind| members.iter().filter(|&&it| it >> 60 == kind).count() as u32;
    let counts = Counts {
        ring: Ring { id: members[0], size: members.len() as u64 },
        flagged: members.iter().filter(|it| model.flagged.contains(it)).count() as u64,
        kinds: (0..model.kinds.len() as u64).map(of_kind).collect(),
    };
    let why = if model.ignored.contains(&account) { Muted::Ignored } else { Muted::OverLimit };
    (counts, (!model.connects(account)).then_some(why))
}

/// Panics if the answer is wrong. Returns whether the links took an account out of a ring of three or more.
async fn check(
    (model, job): (&Model, TestSnapshot<'_>),
    accounts: &[u64],
    links: &[(u64, u64)],
) -> Result<bool, Forgotten> {
    let rows = Vec::from_iter(links.iter().map(|&(a, b)| Row::Sighting(a, b, i64::MAX)));
    let with = Model { dormant: BTreeMap::new(), ..model.clone() }.after(&rows, model.closed_at);
    let right = Vec::from_iter(accounts.iter().map(|&it| standing(&with, it)));
    let found = assuming(&job, &model.kinds, accounts, links, 1 << 30).await?;
    assert_eq!(found.as_ref(), Some(&right), "epoch {} with {links:?}", job.1);
    let hasty = assuming(&job, &model.kinds, accounts, links, 300).await?;
    assert!(hasty.is_none_or(|it| it == right), "a search that runs out gives no answer");

    let plain = standings_of(&job, &rings_of(&job, accounts).await?, model.kinds.len()).await?;
    assert_eq!(plain, Vec::from_iter(accounts.iter().map(|&it| standing(model, it))));
    let has_left = |it: u64| !with.connects(it) && model.members(model.ring(it)).len() > 2;
    Ok(links.iter().any(|it| has_left(it.0) || has_left(it.1)))
}

/// Assumes a few links among these accounts, which may be links already, or lead from an account to itself.
pub async fn check_some(
    at: (&Model, TestSnapshot<'_>),
    accounts: &[u64],
    random: &mut Rng,
) -> Result<bool, Forgotten> {
    let mut links = Vec::new();
    for _ in 0..random.usize(..=accounts.len().min(5)) {
        let [a, b] = [(); 2].map(|()| accounts[random.usize(..accounts.len())]);
        let linked = random.choice(at.0.links.get(&a).into_iter().flatten().collect::<Vec<_>>());
        links.push((a, *linked.filter(|_| random.u8(..4) == 0).unwrap_or(&b)));
    }
    let asked = &accounts[..accounts.len() >> random.u8(..4)];
    check(at, asked, &links).await
}

#[test]
fn a_look_up_with_assumed_links_says_what_the_epoch_would_have_with_them() {
    let mut broken_rings = 0;
    for seed in seeds(4) {
        let kinds = ["customer", "card", "device"].map(String::from)[..seed as usize % 4].to_vec();
        let ids = if seed % 8 == 0 { Ids::Numbers } else { Ids::Text { kinds: kinds.clone() } };
        let mut trial = Trial::new(seed, ids, Limits::tiny);
        let mut random = trial.random.fork();
        let all = Vec::from_iter((0..random.usize(8..120)).map(|_| trial.new_account()));
        let known = &all[..all.len() * 4 / 5];
        for _ in 0..3 {
            let mut rows = Vec::new();
            for _ in 0..random.usize(..known.len() * 3 / 2) {
                let [a, b] = [(); 2].map(|()| known[random.usize(..known.len())]);
                let kind = kinds.get(random.usize(..4)).map_or("*", |it| it);
                rows.push(match random.u8(..20) {
                    0 => Row::Ignore(a, random.bool()),
                    1 => Row::Limit(kind.into(), random.u64(..6)),
                    2 | 3 => Row::Flag(a, true),
                    4 | 5 => Row::Change(a, b, -1),
                    6..12 => Row::Sighting(a, b, trial.time() + random.i64(1..40)),
                    _ => Row::Change(a, b, 1),
                });
            }
            trial.epoch(rows);
        }
        trial.finish();
        for round in 0..30 {
            let checked = check_some(trial.as_of(round % 3), &all, &mut random).now_or_never();
            broken_rings += u64::from(checked.unwrap().unwrap());
        }
    }
    assert!(
        broken_rings > seeds(4).end,
        "only {broken_rings} look-ups took an account from a ring"
    );
}

#[test]
fn a_giant_ring_that_loses_an_account_is_counted_without_being_read() {
    let mut trial = Trial::new(0, Ids::Numbers, |_| Limits::default());
    // Account 0 has its three links: to a chain of two, and to two near accounts of a long chain.
    let links = (10..9000).map(|it| (it, it + 1)).chain([(0, 1), (1, 2), (0, 5000), (0, 5004)]);
    let mut rows = Vec::from_iter(links.map(|(a, b)| Row::Change(a, b, 1)));
    rows.extend([Row::Limit("*".into(), 3), Row::Flag(2, true), Row::Flag(8000, true)]);
    trial.epoch(rows);
    trial.finish();
    let ((model, job), accounts) = (trial.as_of(0), [0, 1, 77, 5002, 99_999]);
    assert!(check((model, job), &accounts, &[(0, 99_999)]).now_or_never().unwrap().unwrap());
    let within = |link| assuming(&job, &[], &accounts, link, 2000).now_or_never().unwrap().unwrap();
    assert_eq!(within(&[(0, 99_999)]).unwrap()[2].0.ring, Ring { id: 10, size: 8991 });
    // This cuts the long chain in half, and both halves are too long.
    assert_eq!(within(&[(3000, 99_998), (3000, 99_999)]), None);
}
