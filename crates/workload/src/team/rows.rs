//! A team's rows and look-ups, epoch by epoch.

use std::ops::Range;

use super::id::{Id, Role};
use super::mix::{Mix, RENEWALS};
use crate::rng::Rng;
use crate::{BadRecipe, Part, Recipe};

/// When epoch 0 closes, in seconds since 1970.
pub const START: u64 = 1_700_000_040;
/// For how many epochs a planted ring lasts. Its flag lasts twice as long.
const PLANTED_EPOCHS: i64 = 10;
const LONGEST_PLANTED: u64 = 40;

/// An endless sequence of epochs of a team's input.
pub struct Team {
    mix: Mix,
    rng: Rng,
    salt: u16,
}

/// Some of an epoch's rows.
#[derive(Default)]
pub struct Rows {
    /// Each with the first epoch in which it has lapsed.
    pub sightings: Vec<(Id, Id, u64)>,
    /// An account, and whether it is flagged from now on.
    pub flags: Vec<(Id, bool)>,
}

/// A chain of new accounts, which arrives with a flag at one end. Its alert is known at any scale.
pub struct Planted {
    /// In the order of the chain. The first is the flagged one.
    pub members: Vec<Id>,
}

/// One customer and what it is seen with.
struct Pair {
    ids: (Id, Id),
    renewals: i64,
    is_by_minute: bool,
}

impl Team {
    /// Only the scale, the seed and the rate of `recipe` count. Scale 1 has 1.2B live sightings, and 200,000
    /// rows in an epoch.
    pub fn new(recipe: Recipe) -> Result<Self, BadRecipe> {
        recipe.validate()?;
        let mut rng = Rng::new(recipe.seed).named("rows of a team");
        Ok(Self { mix: Mix::new(recipe), salt: rng.roll() as u16, rng })
    }

    /// The one hub limit, which epoch 0 must set.
    pub fn hub_limit(&self) -> u64 {
        self.mix.limit
    }

    /// How many look-ups belong to each epoch.
    pub fn look_ups_an_epoch(&self) -> f64 {
        self.mix.look_ups
    }

    /// One part of an epoch. Epoch 0 is the backfill.
    pub fn rows(&self, epoch: u64, part: Part) -> Rows {
        if epoch == 0 {
            return self.in_force(0, part);
        }
        let (mut rows, now) = (Rows::default(), epoch as i64);
        let share = |items| part.of(items, Rng::new(epoch).roll() as u16);
        for renewal in 0..=RENEWALS {
            let pairs = share(self.born_in(now - renewal * self.mix.gap)).map(|it| self.pair(it));
            let seen = pairs.filter(|it| it.renewals >= renewal);
            rows.sightings.extend(seen.map(|it| (it.ids.0, it.ids.1, self.lapse(&it, now) as u64)));
        }
        let [before, after] = [now - 1, now].map(|it| self.flagged_items(it));
        // At a high rate, a flag may come and go between two closes.
        let raised = share(before.end.max(after.start)..after.end).map(|it| (it, true));
        let cleared = share(before.start..after.start.min(before.end)).map(|it| (it, false));
        rows.flags.extend(raised.chain(cleared).map(|(it, value)| (self.fraudster(it), value)));
        share(self.planted_items(now..now + 1)).for_each(|it| self.plant(it, now, &mut rows));
        let over = now - 2 * PLANTED_EPOCHS;
        let over = share(self.planted_items(over..over + 1));
        rows.flags.extend(over.map(|it| (self.chain(it).members[0], false)));
        self.rng.numbered(now).shuffle(&mut rows.sightings);
        rows
    }

    /// One part of the sightings and flags that are in force when `epoch` closes.
    pub fn in_force(&self, epoch: u64, part: Part) -> Rows {
        let (mut rows, now, gap) = (Rows::default(), epoch as i64, self.mix.gap);
        let oldest = now - (RENEWALS + 2) * gap - 60;
        for item in part.of(self.born_in(oldest).start..self.born_in(now).end, 0) {
            let (pair, born) = (self.pair(item), self.birth_of(item));
            let lapse = self.lapse(&pair, born + pair.renewals.min((now - born) / gap) * gap);
            rows.sightings.extend((lapse > now).then_some((pair.ids.0, pair.ids.1, lapse as u64)));
        }
        rows.flags.extend(part.of(self.flagged_items(now), 0).map(|it| (self.fraudster(it), true)));
        let planted = self.planted_items(now + 1 - 2 * PLANTED_EPOCHS..now + 1);
        part.of(planted, 0).for_each(|it| self.plant(it, now, &mut rows));
        rows
    }

    /// Cuts a `part` of what is [in force](Self::in_force) into pieces of at most about so many `rows`.
    pub fn pieces(&self, part: Part, rows: u64) -> Vec<Part> {
        let all = ((RENEWALS + 2) * self.mix.gap + 60) as f64 * self.mix.births;
        part.split((all as u64 / part.count()).div_ceil(rows).max(1)).collect()
    }

    /// The rings that are planted in `epoch`.
    pub fn planted(&self, epoch: u64) -> impl Iterator<Item = Planted> {
        self.planted_items(epoch as i64..epoch as i64 + 1).map(|it| self.chain(it))
    }

    /// The five ids of the look-up with this `number`, which is made during `epoch`. A third are of any age, and
    /// the others were sighted in the last minute, or are about to be.
    pub fn look_up(&self, epoch: u64, number: u64) -> [Id; 5] {
        let mut rng = self.rng.named("look-ups").numbered(number as i64);
        std::array::from_fn(|_| {
            let ages = if rng.below(3) == 0 { 2 * self.mix.gap as u64 } else { 60 };
            let born = epoch as i64 - rng.below(ages) as i64;
            let item = self.born_in(born).start + rng.below(self.mix.births as u64) as i64;
            let (customer, other) = self.pair(item).ids;
            if rng.chance(0.5) { customer } else { other }
        })
    }

    fn born_in(&self, epoch: i64) -> Range<i64> {
        let before = |epoch: i64| (epoch as f64 * self.mix.births).ceil() as i64;
        before(epoch)..before(epoch + 1)
    }

    fn birth_of(&self, item: i64) -> i64 {
        let near = (item as f64 / self.mix.births).floor() as i64;
        (near - 1..=near + 1).find(|&it| self.born_in(it).contains(&item)).expect("it is near")
    }

    /// When a sighting of `pair` in the epoch `seen` lapses.
    fn lapse(&self, pair: &Pair, seen: i64) -> i64 {
        let exact = seen + 2 * self.mix.gap;
        if pair.is_by_minute { exact + (-exact).rem_euclid(60) } else { exact }
    }

    fn pair(&self, item: i64) -> Pair {
        let (mix, mut rng) = (&self.mix, self.rng.numbered(item).numbered(0));
        // A few customers are far busier than the rest.
        let customer =
            if rng.chance(0.02) { rng.zipf(mix.customers) } else { rng.below(mix.customers) };
        let mut left = rng.fraction();
        let drawn = mix.others.iter().find(|it| {
            left -= it.1;
            left < 0.0
        });
        let &(role, _, count) = drawn.unwrap_or(&mix.others[0]);
        let number = match role {
            Role::HouseholdDevice => customer / 3 * 2 + rng.below(2),
            Role::SharedAddress | Role::NearLimit => rng.below(count),
            Role::Carrier => rng.zipf(count),
            _ => item as u64,
        };
        Pair {
            ids: (Role::Customer.id(self.salt, customer), role.id(self.salt, number)),
            renewals: (0..RENEWALS).take_while(|_| rng.chance(mix.renewal)).count() as i64,
            is_by_minute: rng.chance(mix.by_minute),
        }
    }

    fn flagged_items(&self, epoch: i64) -> Range<i64> {
        let first = (epoch as f64 * self.mix.flag_rate) as i64;
        first..first + self.mix.flags as i64
    }

    /// No two live flags have the same.
    fn fraudster(&self, item: i64) -> Id {
        let customers = self.mix.customers;
        Role::Customer.id(self.salt, self.rng.permute(item as u64 % customers, customers))
    }

    /// Epoch 0 has none.
    fn planted_items(&self, epochs: Range<i64>) -> Range<i64> {
        let before = |epoch: i64| epoch.max(1) * self.mix.planted as i64;
        before(epochs.start)..before(epochs.end)
    }

    fn chain(&self, item: i64) -> Planted {
        let length = 3 + self.rng.named("planted").numbered(item).below(LONGEST_PLANTED - 2);
        let member = |place: u64| {
            let role = [Role::PlantedCustomer, Role::PlantedDevice][place as usize % 2];
            role.id(self.salt, item as u64 * LONGEST_PLANTED + place)
        };
        Planted { members: (0..length).map(member).collect() }
    }

    /// Adds what is left of a planted ring by `now`.
    fn plant(&self, item: i64, now: i64, rows: &mut Rows) {
        let Planted { members } = self.chain(item);
        let lapse = item / self.mix.planted as i64 + PLANTED_EPOCHS;
        let links = members.windows(2).filter(|_| lapse > now);
        rows.sightings.extend(links.map(|it| (it[0], it[1], lapse as u64)));
        rows.flags.push((members[0], true));
    }
}
