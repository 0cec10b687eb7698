//! A job that outputs the amount of each payment, in several versions.

use tidewater::{Job, Limit, Scope, digest_of_change};

tidewater::row! { struct Payment { cents: u64 } }

/// The first version panics on this amount.
pub const POISON: u64 = 13;
/// The first version's loop never ends for this amount.
pub const ENDLESS: u64 = 99;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Version {
    First,
    /// It gives the first one's answers, and also takes the amounts that that one cannot.
    Mended,
    /// The same, but it doubles every amount.
    Doubled,
}

impl Version {
    pub fn named(name: &str) -> Version {
        let all = [Version::First, Version::Mended, Version::Doubled];
        all.into_iter().find(|version| format!("{version:?}") == name).unwrap()
    }

    pub fn job(self) -> Job {
        let dataflow = move |scope: &Scope| {
            let is_flawed = self == Version::First;
            let amounts = scope.input::<Payment>("payments").map(move |Payment { cents }| {
                assert!(!is_flawed || cents != POISON, "{cents} is unlucky");
                cents
            });
            amounts.iterate("for ever", Limit::Unlimited, |it| {
                it.filter(move |&it| is_flawed && it == ENDLESS)
            });
            let factor = if self == Version::Doubled { 2 } else { 1 };
            amounts.map(move |cents| (factor * cents, 1)).output();
        };
        Job::new("payments", dataflow).input::<Payment>("payments").output::<u64>(&["cents"])
    }
}

/// The digest of each epoch, if each adds one of these amounts to the output.
pub fn digests(amounts: &[u64]) -> Vec<String> {
    let add = |digest: &mut u64, cents| {
        *digest = digest.wrapping_add(digest_of_change(cents, 1));
        Some(format!("{digest:016x}"))
    };
    amounts.iter().scan(0, add).collect()
}
