//! A team's rows add up to what its model takes to be in force, and are as hard as the target asks.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_workload::team::{Id, Model, Team, code_of};
use tidewater_workload::{Part, Recipe, Shape};

fn team(scale: f64, seed: u64, rate: f64) -> Team {
    Team::new(Recipe { rate, ..Recipe::new(Shape::Ordinary, scale, seed) }).unwrap()
}

/// What the manual says that the rows leave in force.
#[derive(Default)]
struct Plain {
    sightings: BTreeMap<(Id, Id), u64>,
    flagged: BTreeSet<Id>,
}

impl Plain {
    /// Returns how many rows there were, how many renewed a sighting, and how many sightings lapsed.
    fn apply(&mut self, team: &Team, epoch: u64) -> [usize; 3] {
        let (mut rows, mut renewals) = (0, 0);
        for part in Part::WHOLE.split(3) {
            let some = team.rows(epoch, part);
            rows += some.sightings.len();
            for (from, to, lapse) in some.sightings {
                let until = self.sightings.entry((from, to)).or_default();
                renewals += usize::from(*until > 0);
                *until = lapse.max(*until);
            }
            for (account, value) in some.flags {
                assert!(if value {
                    self.flagged.insert(account)
                } else {
                    self.flagged.remove(&account)
                });
            }
        }
        let before = self.sightings.len();
        self.sightings.retain(|_, lapse| *lapse > epoch);
        [rows, renewals, before - self.sightings.len()]
    }

    fn digest(&self, limit: u64) -> u64 {
        let code = |id: &Id| code_of(&id.text());
        let pairs = self.sightings.keys().map(|it| (code(&it.0), code(&it.1)));
        Model::solve(pairs.collect(), self.flagged.iter().map(code).collect(), limit).digest()
    }
}

#[test]
fn the_rows_of_all_epochs_so_far_leave_what_the_model_begins_from() {
    for (seed, rate) in [(1, 1.0), (2, 30.0), (3, 100.0)] {
        let (team, mut plain) = (team(0.000_01, seed, rate), Plain::default());
        for epoch in 0..200 {
            plain.apply(&team, epoch);
            if epoch % 20 == 0 {
                let flags = team.in_force(epoch, Part::WHOLE).flags;
                assert_eq!(plain.flagged, flags.into_iter().map(|it| it.0).collect());
                let digest = Model::of(&team, epoch).digest();
                assert_eq!(plain.digest(team.hub_limit()), digest, "seed {seed}, epoch {epoch}");
            }
        }
    }
}

#[test]
fn every_seed_has_the_stated_size_and_renewals_and_lapses_and_hubs_that_cross_their_limit() {
    for seed in 0..4 {
        let (team, mut plain) = (team(0.0001, seed, 10.0), Plain::default());
        plain.apply(&team, 0);
        let ids = BTreeSet::from_iter(plain.sightings.keys().flat_map(|it| [it.0, it.1]));
        assert!((110_000..130_000).contains(&plain.sightings.len()), "{}", plain.sightings.len());
        assert!((120_000..155_000).contains(&ids.len()), "{}", ids.len());
        assert!(ids.iter().all(|it| it.text().len() >= 39));

        let over_limit = |plain: &Plain| {
            let mut degrees = BTreeMap::<Id, u64>::new();
            plain.sightings.keys().for_each(|it| *degrees.entry(it.1).or_default() += 1);
            degrees.retain(|_, degree| *degree > team.hub_limit());
            BTreeSet::from_iter(degrees.into_keys())
        };
        let hubs = over_limit(&plain);
        let epochs = Vec::from_iter((1..=60).map(|epoch| plain.apply(&team, epoch)));
        let [rows, renewals, lapses] =
            [0, 1, 2].map(|it| epochs.iter().map(|all| all[it]).sum::<usize>());
        assert!((200 * 60..240 * 60).contains(&rows), "{rows}");
        assert!((rows / 4..rows * 3 / 4).contains(&renewals), "{renewals} of {rows}");
        assert!(epochs[59][2] > lapses / 6, "{} of {lapses} lapse at the minute", epochs[59][2]);
        assert!(hubs.symmetric_difference(&over_limit(&plain)).count() > 5);
    }
}

#[test]
fn the_model_gives_the_alerts_that_the_manual_describes() {
    let model = |pairs: &[(u64, u64)], flagged: &[u64]| {
        Model::solve(pairs.into(), flagged.iter().copied().collect(), 3)
    };
    let before = model(&[(1, 2), (2, 3), (5, 6), (8, 9)], &[1, 5]);
    let after = model(&[(1, 2), (5, 6), (8, 9), (9, 10)], &[1, 5, 20]);
    let told = |max_size| {
        let alerts = after.alerts(&before, max_size).into_iter();
        Vec::from_iter(alerts.map(|it| (it.ring.ring, it.ring.size, Vec::from_iter(it.was))))
    };
    assert_eq!(told(10), [(1, 2, vec![1]), (3, 1, vec![1]), (20, 1, vec![])]);
    assert_eq!(told(2), [(1, 2, vec![1]), (20, 1, vec![])]);
    assert_eq!(model(&[(0, 1), (0, 2), (0, 3), (0, 4)], &[]).digest(), 0);
}
