//! Workloads written without a look at the generator that the job was tuned on.
//!
//! The first sixteen are other readings of the two target graphs. The rest are awkward on purpose.

use fastrand::Rng;

use super::script::{Link, Script};

/// A name, and what writes the workload.
pub type Shape = (&'static str, fn(&mut Script));

pub const SHAPES: &[Shape] = &[
    ("payments", |script| payments(script, 0.7)),
    ("payments-merchants-only", |script| payments(script, 1.0)),
    ("payments-ageing", ageing_payments),
    ("payments-late-hub", late_hub),
    ("payments-growing", growing_payments),
    ("identity-hubs", |script| identity(script, Giant::Hubs)),
    ("identity-hubless", |script| identity(script, Giant::Hubless)),
    ("identity-tree", |script| identity(script, Giant::Tree)),
    ("identity-preferential", |script| identity(script, Giant::Preferential)),
    ("identity-stringy", |script| identity(script, Giant::Stringy)),
    ("identity-hot-hubless", |script| hot_identity(script, Giant::Hubless)),
    ("identity-hot-tree", |script| hot_identity(script, Giant::Tree)),
    ("identity-hot-stringy", |script| hot_identity(script, Giant::Stringy)),
    ("identity-window", devices),
    ("skewed-1.5", |script| skewed(script, 1.5)),
    ("skewed-0.6", |script| skewed(script, 0.6)),
    ("random-1.5", |script| uniform(script, 1.5)),
    ("random-0.6", |script| uniform(script, 0.6)),
    ("random-0.5", |script| uniform(script, 0.5)),
    ("path", |script| flicker(script, 1, |account, _| [account - 1])),
    ("cycle", |script| flicker(script, 1, |account, all| [account % (all - 1) + 1])),
    ("grid", grid),
    ("binary-tree", |script| flicker(script, script.rate(), |account, _| [account / 2])),
    ("cliques", cliques),
    ("hub-loss", hub_loss),
    ("merchant-closes", merchant_closes),
    ("twins", twins),
    ("visitor", visitor),
    ("late-graph", |script| {
        payments(script, 0.7);
        script.delay();
    }),
    ("all-removed", all_removed),
    ("one-pair", one_pair),
    ("negative", negative),
    ("colliding-ids", |script| {
        skewed(script, 1.5);
        script.id = |number| u64::from(number).reverse_bits();
    }),
];

/// How the ring with 5% of the accounts is held together.
#[derive(Clone, Copy)]
enum Giant {
    /// Two links an account, to Zipf devices, in a sliding window.
    Hubs,
    /// Two links an account, at random, in a sliding window.
    Hubless,
    /// Each account is linked to any earlier one, so every remove splits it.
    Tree,
    /// A tree in which early accounts are hubs.
    Preferential,
    /// A tree that is thousands deep, with a cross link for one account in twenty.
    Stringy,
}

fn time_ordered(number: u32) -> u64 {
    (1 << 60) + (u64::from(number) << 22)
}

/// Below `count`, with a chance in inverse proportion to the result.
fn zipf(random: &mut Rng, count: u32) -> u32 {
    f64::from(count + 1).powf(random.f64()) as u32 - 1
}

/// Account 0 is the hot one, and every hundredth is a merchant.
fn payment(random: &mut Rng, accounts: u32, to_merchants: f64) -> Link {
    let payee = match random.f64() {
        draw if draw < 0.005 => 0,
        draw if draw < to_merchants => zipf(random, accounts / 100) * 100 + 50,
        _ => random.u32(..accounts),
    };
    (random.u32(..accounts), payee)
}

fn payments(script: &mut Script, to_merchants: f64) {
    script.id = time_ordered;
    let accounts = script.accounts;
    script.window(accounts / 2 * 5, script.rate(), |it| payment(it, accounts, to_merchants));
    chains(script, accounts, 1000, accounts);
}

/// The oldest accounts leave and new ones join, so the giant's name keeps changing. Links last
/// from 5 epochs to 5,400, and a fifth of the payments are made again.
fn ageing_payments(script: &mut Script) {
    script.id = time_ordered;
    let (accounts, rate) = (script.accounts, script.rate());
    for epoch in -5400..i64::from(script.epochs().end) {
        let oldest = ((epoch + 5400) * i64::from(rate) / 20) as u32;
        for _ in 0..rate {
            let random = &mut script.random;
            let (payer, payee) = payment(random, accounts, 0.5);
            let is_merchant = payee % 100 == 50 || payee == 0;
            let payee = if is_merchant { accounts / 2 + payee } else { oldest + payee };
            let goes = epoch + (5.0 * 1080f64.powf(random.f64())) as i64;
            for later in [0, 3].into_iter().take(1 + usize::from(random.u8(..5) == 0)) {
                if goes + later > 0 {
                    let comes = (epoch + later).max(0) as u32;
                    script.span((oldest + payer, payee), comes, (goes + later) as u32);
                }
            }
        }
    }
}

/// The window starts empty and fills in 25 epochs, as on a cluster that was never loaded.
fn growing_payments(script: &mut Script) {
    for epoch in script.epochs().skip(1) {
        for _ in 0..script.rate() * 8 {
            let link = payment(&mut script.random, script.accounts / 5, 0.5);
            script.span(link, epoch, epoch + 25);
        }
    }
}

/// An account that was not there takes as many links as an epoch has, five times over, then
/// loses them in the same order.
fn late_hub(script: &mut Script) {
    payments(script, 0.7);
    let (accounts, rate) = (script.accounts, script.rate());
    for serial in 0..rate * 5 {
        let link = (accounts * 2, script.random.u32(..accounts + accounts / 10));
        script.span(link, 3 + serial / rate, 13 + serial / rate);
    }
}

/// New chains of up to 39 hops in each epoch, one for every `rarity` adds, of accounts from
/// `first`. Either end may be bridged for a while to an account below `giant`.
fn chains(script: &mut Script, mut first: u32, rarity: u32, giant: u32) {
    for epoch in script.epochs().skip(1) {
        for _ in 0..script.rate().div_ceil(rarity) {
            let mut random = script.random.fork();
            let (last, goes) = (first + random.u32(5..40), epoch + random.u32(5..30));
            (first..last).for_each(|account| script.span((account, account + 1), epoch, goes));
            for end in [first, last] {
                let comes = epoch + random.u32(..5);
                if random.bool() {
                    script.span((end, random.u32(..giant)), comes, comes + random.u32(1..10));
                }
            }
            first = last + 1;
        }
    }
}

fn identity(script: &mut Script, kind: Giant) {
    let (accounts, giant) = (script.accounts, script.accounts / 20);
    let (rate, mut random) = (script.rate(), script.random.fork());
    let mut links = Vec::new();
    match kind {
        Giant::Hubs => {
            script.window(giant * 2, rate / 8 + 1, |it| (it.u32(..giant), zipf(it, giant)))
        }
        Giant::Hubless => {
            script.window(giant * 2, rate / 8 + 1, |it| (it.u32(..giant), it.u32(..giant)))
        }
        Giant::Tree => links.extend((1..giant).map(|it| (it, random.u32(..it)))),
        Giant::Preferential => {
            links.extend((1..giant).map(|it| (it, (f64::from(it) * random.f64().powi(3)) as u32)));
        }
        Giant::Stringy => {
            links.extend((1..giant).map(|it| (it, it - random.u32(1..=it.min(20)))));
            links.extend((0..giant / 20).map(|_| (random.u32(..giant), random.u32(..giant))));
        }
    }
    let mut first = giant;
    while first < accounts {
        let size = ((1.8 / (1.0 - random.f64()).powf(1.0 / 1.5)) as u32).min(giant / 10);
        links.extend((1..size).map(|it| (first + it, first + random.u32(..it))));
        first += size.max(1);
    }
    script.flicker(&links, rate * 3 / 4);
    chains(script, first, 200, giant);
}

/// The hot account is linked to a quarter of the large ring.
fn hot_identity(script: &mut Script, kind: Giant) {
    identity(script, kind);
    let giant = script.accounts / 20;
    script.window(giant / 4, script.rate().div_ceil(100), |it| (it.u32(..giant), giant / 2));
}

/// Rings that are not planted, but come of a sliding window over groups of heavy-tailed size,
/// with a stray link between groups now and then.
fn devices(script: &mut Script) {
    let (accounts, giant) = (script.accounts, script.accounts / 20);
    script.window(accounts / 20 * 17, script.rate(), |random| {
        let account = random.u32(..accounts);
        let group = 4 << ((account >> 12) + 1).trailing_zeros().min(10);
        match random.u32(..1000) {
            0 => (account, random.u32(..accounts)),
            1..15 => (random.u32(..giant), 0),
            _ if account < giant => (account, zipf(random, giant)),
            _ => (account, account / group * group + zipf(random, group)),
        }
    });
    chains(script, accounts + 4096, 200, giant);
}

/// One end at random, the other the hot account or skewed to give a degree exponent of 2.5.
fn skewed(script: &mut Script, density: f64) {
    let accounts = script.accounts;
    script.window((f64::from(accounts) * density) as u32, script.rate(), |random| {
        let is_hot = random.f64() < 0.0125 / density;
        let other = 1 + (random.f64().powi(3) * f64::from(accounts - 1)) as u32;
        (random.u32(1..accounts), if is_hot { 0 } else { other })
    });
    chains(script, accounts, 1000, accounts);
}

fn uniform(script: &mut Script, density: f64) {
    let accounts = script.accounts;
    let live = (f64::from(accounts) * density) as u32;
    script.window(live, script.rate(), |it| (it.u32(..accounts), it.u32(..accounts)));
}

/// `neighbours` is given each account but the first, and how many there are.
fn flicker<const N: usize>(script: &mut Script, rate: u32, neighbours: fn(u32, u32) -> [u32; N]) {
    let all = script.accounts;
    let links = (1..all).flat_map(|it| neighbours(it, all).map(|neighbour| (it, neighbour)));
    script.flicker(&links.collect::<Vec<_>>(), rate);
}

fn grid(script: &mut Script) {
    flicker(script, script.rate(), |it, all| [it - 1, it.saturating_sub(all.isqrt())]);
}

/// Cliques of 300, which is too many for a small ring, with a few links that come and go between.
fn cliques(script: &mut Script) {
    let members = script.accounts / 100;
    let links = (0..members).flat_map(|it| (it / 300 * 300..it).map(move |other| (it, other)));
    script.flicker(&links.collect::<Vec<_>>(), script.rate());
    script.window(members / 600 + 1, 1, |it| (it.u32(..members), it.u32(..members)));
}

/// The best linked account loses every link in epoch 5, and the next best in epoch 15.
fn hub_loss(script: &mut Script) {
    let accounts = script.accounts;
    uniform(script, 1.5);
    for (hub, links, goes) in [(0, accounts / 80, 5), (1, accounts / 160, 15)] {
        for _ in 0..links {
            let link = (hub, script.random.u32(..accounts));
            script.span(link, 0, goes);
        }
    }
}

/// A merchant with a quarter as many links as the hot account loses them all in epoch 5.
fn merchant_closes(script: &mut Script) {
    let accounts = script.accounts;
    skewed(script, 2.5);
    for _ in 0..accounts / 320 {
        let link = (accounts * 2, script.random.u32(..accounts));
        script.span(link, 0, 5);
    }
}

/// Two giants, joined by one link in every other epoch.
fn twins(script: &mut Script) {
    let half = script.accounts / 2;
    for first in [0, half] {
        script.window(half * 2, script.rate().div_ceil(2), |random| {
            (first + random.u32(..half), first + zipf(random, half))
        });
    }
    script.epochs().skip(1).step_by(2).for_each(|epoch| script.span((1, half), epoch, epoch + 1));
}

/// A tree with an eighth of the accounts joins the rest in every other epoch.
fn visitor(script: &mut Script) {
    let (size, rest) = (script.accounts / 8, script.accounts / 8 * 7);
    script.window(rest * 2, script.rate(), |it| (size + it.u32(..rest), size + zipf(it, rest)));
    for account in 1..size {
        let link = (account, script.random.u32(..account));
        script.change(0, link, 1);
    }
    script.epochs().skip(1).step_by(2).for_each(|epoch| script.span((7, size), epoch, epoch + 1));
}

fn all_removed(script: &mut Script) {
    for _ in 0..script.accounts * 2 {
        let link = payment(&mut script.random, script.accounts, 0.7);
        script.span(link, 0, 3);
    }
}

fn one_pair(script: &mut Script) {
    for epoch in script.epochs().step_by(2) {
        (0..script.accounts / 4).for_each(|_| script.span((7, 9), epoch, epoch + 1));
    }
}

/// Half of the links are removed before they are added.
fn negative(script: &mut Script) {
    skewed(script, 0.6);
    for epoch in script.epochs() {
        for _ in 0..script.rate() {
            let link = payment(&mut script.random, script.accounts, 0.7);
            script.span(link, epoch + 2, epoch);
            script.span(link, epoch + 1, epoch + 4);
        }
    }
}
