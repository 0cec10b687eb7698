//! What the seed decides about a team's traffic. Counts are given at scale 1.

use super::id::Role;
use crate::Recipe;
use crate::rng::Rng;

const CUSTOMERS: f64 = 400e6;
const LIVE_SIGHTINGS: f64 = 1.2e9;
const SIGHTINGS_A_SECOND: f64 = 200e3;
const FLAGS: f64 = 1e6;
const PLANTED_A_SECOND: f64 = 100.0;
const LOOK_UPS_A_SECOND: f64 = 20e3;
/// How often a pair can be sighted again.
pub(super) const RENEWALS: i64 = 3;

pub(super) struct Mix {
    pub customers: u64,
    /// New pairs in an epoch.
    pub births: f64,
    /// The chance that a pair is sighted once more, and the epochs until then. It lasts twice as long.
    pub renewal: f64,
    pub gap: i64,
    /// The share of the pairs whose times are rounded up to a minute, so that they lapse together.
    pub by_minute: f64,
    /// What a customer is seen with: a role, the share of the pairs, and how many accounts have that role.
    pub others: Vec<(Role, f64, u64)>,
    pub limit: u64,
    /// So many customers are flagged, and so many flags come and go in an epoch.
    pub flags: u64,
    pub flag_rate: f64,
    pub planted: u64,
    pub look_ups: f64,
}

impl Mix {
    pub fn new(Recipe { scale, seed, rate, .. }: Recipe) -> Self {
        let rng = &mut Rng::new(seed).named("team");
        let count = |at_scale_1: f64| (at_scale_1 * scale).ceil() as u64;
        let renewal = rng.even(0.35, 0.8);
        let renewals: f64 = (1..=RENEWALS).map(|it| libm::pow(renewal, it as f64)).sum();
        let births = SIGHTINGS_A_SECOND * scale * rate / (1.0 + renewals);
        let limit = rng.wide(20.0, 200.0) as u64;

        let [households, strangers] = [rng.even(0.05, 0.15), rng.even(0.01, 0.04)];
        let [near_limit, carriers] = [rng.even(0.03, 0.08), rng.even(0.01, 0.04)];
        let own = 1.0 - households - strangers - near_limit - carriers;
        let cards = own * rng.even(0.3, 0.7);
        let with_links = |share: f64, each: f64| count(LIVE_SIGHTINGS * share / each);
        Self {
            customers: count(CUSTOMERS),
            births,
            renewal,
            gap: (LIVE_SIGHTINGS * scale / births / (2.0 + renewals)) as i64,
            by_minute: rng.even(0.25, 1.0),
            others: vec![
                (Role::OwnCard, cards, 0),
                (Role::OwnDevice, own - cards, 0),
                (Role::HouseholdDevice, households, 0),
                (Role::SharedAddress, strangers, with_links(strangers, rng.even(1.0, 3.0))),
                (Role::NearLimit, near_limit, with_links(near_limit, limit as f64)),
                (Role::Carrier, carriers, count(rng.wide(1e4, 1e6))),
            ],
            limit,
            flags: count(FLAGS),
            flag_rate: FLAGS * scale * rate / rng.wide(500.0, 5000.0),
            planted: count(PLANTED_A_SECOND * rate),
            look_ups: LOOK_UPS_A_SECOND * scale,
        }
    }
}
