//! What is known of a topic, besides its events.

use crate::overrides::Place;

#[derive(Clone, Copy)]
pub struct Premises<'a> {
    /// Whether its input sums the effects of rows. A snapshot does no harm to one whose rows each set a key.
    pub sums: bool,
    pub never_repeats: bool,
    pub reused_keys: bool,
    pub no_failover_before: &'a [Place],
}
