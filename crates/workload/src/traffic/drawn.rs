//! A graph whose very structure is drawn from the seed, so that nobody can tune to it.
//!
//! Residents lie in small groups, which lasting links join. Seven to ten *streams* share the changes. Each has
//! a kind of link, a share, a lifetime and a slow swing of its own, and all follow one ramp.

use std::f64::consts::TAU;

use super::base::Base;
use crate::Recipe;
use crate::accounts::Accounts;
use crate::clock::QUIET_SHARE;
use crate::rng::Rng;
use crate::window::Window;

/// Links added in an epoch at scale 1, and as many removed. The hot account has the rest of a million.
const ADDS: f64 = 1e6 * (1.0 - QUIET_SHARE);

#[derive(Clone, Copy, Debug)]
enum Kind {
    /// Within a group.
    Local,
    /// Between any two of the first residents, at about the density at which one giant ring appears.
    Strangers { density: f64 },
    /// From any resident to one of so many hubs, by Zipf's law. A run of links has the same hub.
    Hubs { hubs: u64, run: u64 },
    /// The same few links, again and again.
    Repeats { links: u64 },
    /// New accounts in dense knots, each with a link to a resident.
    Knots { accounts: u64, links: u64 },
    /// New accounts with one link each.
    Loners,
}

#[derive(Clone, Copy, Debug)]
struct Stream {
    kind: Kind,
    /// Links added in an average epoch, and for how many epochs each lasts.
    rate: f64,
    life: f64,
    swing: Swing,
    /// Whether its new links are an epoch's last rows, and unshuffled, so that a run fills a batch.
    comes_last: bool,
}

/// A slow rise and fall of a rate, by `height` times its mean.
#[derive(Clone, Copy, Debug)]
struct Swing {
    height: f64,
    period: f64,
    phase: f64,
}

/// All that the seed decides.
#[derive(Clone, Debug)]
struct Structure {
    /// The size of a group, and the chance that a member has a lasting link into it.
    group: u64,
    knit: f64,
    /// All traffic rises evenly through each period, and then drops back.
    ramp: Swing,
    streams: Vec<Stream>,
}

impl Structure {
    fn new(recipe: Recipe) -> Self {
        let rng = &mut Rng::new(recipe.seed).named("structure");
        let mut streams = Vec::from_iter((0..7 + rng.below(4)).map(|it| stream(it, recipe, rng)));
        let total: f64 = streams.iter().map(|it| it.rate).sum();
        streams.iter_mut().for_each(|it| it.rate *= ADDS * recipe.scale / total);
        let last = rng.below(streams.len() as u64) as usize;
        streams[last].comes_last = true;
        Self {
            group: rng.wide(3.0, 12.0) as u64,
            knit: rng.even(0.5, 0.95),
            ramp: Swing {
                height: rng.even(0.1, 0.25),
                period: rng.wide(30.0, 200.0),
                phase: rng.fraction(),
            },
            streams,
        }
    }
}

/// Every graph has the first five.
fn stream(number: u64, recipe: Recipe, rng: &mut Rng) -> Stream {
    let scaled = |count: f64| (count * recipe.scale).ceil() as u64;
    let life = rng.wide(2.0, 300.0);
    let (kind, life, share) = match if number < 5 { number } else { rng.below(8) } {
        0 => (Kind::Hubs { hubs: rng.wide(2.0, 40.0) as u64, run: 1 }, rng.wide(2.0, 50.0), 1.0),
        1 => (Kind::Hubs { hubs: scaled(1e6), run: scaled(rng.wide(2e3, 5e4)) }, life, 0.3),
        2 => (Kind::Local, life, 1.0),
        3 => (Kind::Strangers { density: rng.wide(0.7, 2.0) }, life, 1.0),
        4 => (Kind::Loners, rng.wide(1.0, 30.0), 0.4),
        5 => (Kind::Repeats { links: rng.wide(2.0, 200.0) as u64 }, life.min(10.0), 0.3),
        6 => {
            let accounts = rng.wide(4.0, 60.0);
            let links = (accounts * rng.wide(1.0, 8.0)) as u64;
            (Kind::Knots { accounts: accounts as u64, links }, life, 0.7)
        }
        _ => {
            let hubs = scaled(rng.wide(1e2, 1e6));
            (Kind::Hubs { hubs, run: scaled(rng.wide(1.0, 1e4)) }, life, 1.0)
        }
    };
    let (height, period) = (rng.even(0.0, 0.6), rng.wide(10.0, 100.0));
    let swing = Swing { height, period, phase: rng.fraction() };
    Stream { kind, rate: share * rng.wide(0.4, 2.5), life, swing, comes_last: number == 1 }
}

impl Swing {
    /// How much traffic has passed by `time`, if its rate is a sine wave.
    fn wave(self, time: f64) -> f64 {
        time + self.height * self.period / TAU * libm::sin(TAU * (time / self.period + self.phase))
    }

    /// The same for a sawtooth.
    fn ramp(self, time: f64) -> f64 {
        let through = (time / self.period + self.phase).rem_euclid(1.0);
        time - self.height * self.period * through * (1.0 - through)
    }
}

impl Stream {
    /// The items that are live at the end of `epoch`, counted from the oldest of epoch 0.
    fn live(self, recipe: Recipe, ramp: Swing, epoch: u64) -> std::ops::Range<i64> {
        let now = |epoch| ramp.ramp(epoch as f64) * recipe.rate;
        let added_by = |time| (self.swing.wave(time) * self.rate).floor() as i64;
        let oldest = added_by(now(0) - self.life);
        added_by(now(epoch) - self.life) - oldest..added_by(now(epoch)) - oldest
    }

    /// How many new accounts its first so many `items` name.
    fn newcomers(self, items: u64) -> u64 {
        match self.kind {
            Kind::Knots { accounts, links } => items.div_ceil(links) * accounts,
            Kind::Loners => items,
            _ => 0,
        }
    }
}

pub(super) fn base(recipe: Recipe, accounts: Accounts, rng: Rng) -> Base {
    let Structure { group, knit, ramp, streams } = Structure::new(recipe);
    let population = accounts.population;
    let lasting = Window::over(
        move |_| 0..population as i64,
        move |item, emit| {
            let (member, mut rng) = (item as u64, rng.named("groups").numbered(item));
            if member % group > 0 && rng.chance(knit) {
                let earlier = member - 1 - rng.below(member % group);
                emit(accounts.resident(member), accounts.resident(earlier));
            }
        },
    );
    // The streams that have newcomers take their numbers in turn.
    let sharers = streams.iter().filter(|it| it.newcomers(1) > 0).count() as u64;
    let hub =
        move |stream, rank| rng.named("hubs").numbered(stream).numbered(rank).below(population);
    let (mut windows, mut turn) = (vec![lasting], 0);
    for (number, &stream) in (0..).zip(&streams) {
        let newcomer = move |index| accounts.newcomer(index * sharers + turn);
        turn += u64::from(stream.newcomers(1) > 0);
        let (of_items, of_runs) = (rng.numbered(number), rng.named("runs").numbered(number));
        let link = move |item: u64| {
            let mut rng = of_items.numbered(item as i64);
            let any = rng.below(population);
            let (one, other) = match stream.kind {
                Kind::Local => (any, (any - any % group + rng.below(group)).min(population - 1)),
                Kind::Strangers { density } => {
                    let groups = 2.0 * stream.rate * stream.life / density;
                    let pool = ((groups * group as f64) as u64).clamp(2, population);
                    (rng.below(pool), rng.below(pool))
                }
                Kind::Hubs { hubs, run } => {
                    (any, hub(number, of_runs.numbered((item / run) as i64).zipf(hubs) as i64))
                }
                Kind::Repeats { links } => (hub(number, -1), hub(number, rng.zipf(links) as i64)),
                Kind::Loners => return (newcomer(item), accounts.resident(any)),
                Kind::Knots { accounts: size, links } => {
                    let mut member = || newcomer(item / links * size + rng.below(size));
                    let is_tie = item.is_multiple_of(links);
                    return (member(), if is_tie { accounts.resident(any) } else { member() });
                }
            };
            (accounts.resident(one), accounts.resident(other))
        };
        let live = move |epoch| stream.live(recipe, ramp, epoch);
        let mut window = Window::over(live, move |item, emit| {
            let (from, to) = link(item as u64);
            emit(from, to);
        });
        window.adds_last = stream.comes_last;
        windows.push(window);
    }
    let newcomers = move |recipe, epoch| {
        let of = |it: &Stream| it.newcomers(it.live(recipe, ramp, epoch).end as u64);
        sharers * streams.iter().map(of).max().unwrap_or(0)
    };
    let capital = accounts.resident(hub(0, 0));
    Base { windows, partners: 0..population, capital, newcomers: Box::new(newcomers) }
}
