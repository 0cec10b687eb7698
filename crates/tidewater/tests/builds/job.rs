//! A job that outputs the amount of each payment, in several versions.

use std::time::UNIX_EPOCH;
use std::{fmt, fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater::axum::extract::State;
use tidewater::axum::routing::get;
use tidewater::utoipa_axum::router::OpenApiRouter;
use tidewater::{
    Collection, Epoch, Job, Limit, Path, Problem, Scope, WorkerId, Workers, digest_of_change,
};

tidewater::row! { struct Payment { cents: u64 } }

/// The first version panics on this amount.
pub const POISON: u64 = 13;
/// The first version's loop does not end for this amount, until there is a file called [`ENOUGH`].
pub const ENDLESS: u64 = 99;
pub const ENOUGH: &str = "enough";
/// The first version overflows its stack on this amount.
pub const BOTTOMLESS: u64 = 1 << 40;
/// And on this one, while it is printing.
pub const LOUD: u64 = BOTTOMLESS + 1;
/// No made-up amount is this large.
pub const LARGE: u64 = 1 << 36;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Version {
    First,
    /// It gives the first one's answers, and also takes the amounts that that one cannot.
    Mended,
    /// The same, but it doubles every amount.
    Doubled,
    /// It has no output, and so lacks the state that the others save.
    Mute,
    /// It adds the time to each amount, so no two runs agree.
    Clocked,
    /// It gives the mended one's answers, and keeps each amount as state.
    Keeping,
    /// The same, but it panics in saving that state.
    Unsavable,
    /// The same, but it cannot read that state back.
    Unreadable,
    /// The same, but it overflows its stack in reading that state back.
    Recursive,
    /// Its output is the latest amount alone, so each payment takes back the row before.
    Latest,
    /// The same, but it adds the time to each amount.
    ClockedLatest,
    /// Its output is the total of all amounts, as a collection. It fails where the first version does.
    Total,
    /// The same, but it takes every amount.
    MendedTotal,
    /// The same, but it doubles every amount.
    DoubledTotal,
    /// Its output is each distinct amount. It keeps the even and the odd ones apart, and has a loop.
    Sorted,
    /// The same results, but it makes those two collections in the other order.
    SortedOddFirst,
    /// The same results, but the amounts enter the loop at a later iteration.
    SortedLater,
    /// The same results, with one more `distinct`.
    SortedTwice,
    /// Its output is each distinct amount that is too large to be made up.
    Large,
    /// The same in every way.
    LargeAgain,
    /// It gives the mended one's answers, and has a second input, whose amounts it outputs too.
    Tipped,
}

#[derive(Clone, Default, PartialEq)]
struct Kept(u64);

fn is_running(version: Version) -> bool {
    std::env::var("VERSION").is_ok_and(|it| Version::named(&it) == version)
}

impl BorshSerialize for Kept {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        assert!(!is_running(Version::Unsavable), "a bug in the encoder");
        self.0.serialize(writer)
    }
}

impl BorshDeserialize for Kept {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Kept> {
        if is_running(Version::Recursive) {
            count_down(BOTTOMLESS);
        }
        match is_running(Version::Unreadable) {
            true => Err(io::Error::other("a bug in the decoder")),
            false => u64::deserialize_reader(reader).map(Kept),
        }
    }
}

fn count_down(cents: u64) -> u64 {
    if cents == 0 { 0 } else { std::hint::black_box(count_down(cents - 1)) + 1 }
}

impl Version {
    pub fn named(name: &str) -> Version {
        use Version::*;
        let all = [
            First,
            Mended,
            Doubled,
            Mute,
            Clocked,
            Keeping,
            Unsavable,
            Unreadable,
            Recursive,
            Latest,
            ClockedLatest,
            Total,
            MendedTotal,
            DoubledTotal,
            Sorted,
            SortedOddFirst,
            SortedLater,
            SortedTwice,
            Large,
            LargeAgain,
            Tipped,
        ];
        all.into_iter().find(|version| format!("{version:?}") == name).unwrap()
    }

    fn sort(self, amounts: &Collection<u64>) -> Collection<u64> {
        let order = if self == Version::SortedOddFirst { [1, 0] } else { [0, 1] };
        let [one, other] = order.map(|rest| amounts.filter(move |it| it % 2 == rest).distinct());
        let both = one.concat(&other);
        let both = if self == Version::SortedTwice { both.distinct() } else { both };
        let entry = if self == Version::SortedLater { 10 } else { 0 };
        both.filter(|_| false).iterate("gather", Limit::Unlimited, |found| {
            found.concat(&both.enter_at(found.scope(), move |_| entry)).distinct()
        })
    }

    pub fn job(self) -> Job {
        let dataflow = move |scope: &Scope| {
            let is_flawed = matches!(self, Version::First | Version::Total);
            let amounts = scope.input::<Payment>("payments").map(move |Payment { cents }| {
                assert!(!is_flawed || cents != POISON, "{cents} is unlucky");
                if is_flawed && cents == LOUD {
                    eprintln!("{:?}", fmt::from_fn(|f| write!(f, "{}", count_down(cents))));
                }
                if is_flawed && cents == BOTTOMLESS { count_down(cents) } else { cents }
            });
            amounts.iterate("for ever", Limit::Unlimited, |it| {
                it.filter(move |&it| is_flawed && it == ENDLESS && !fs::exists(ENOUGH).unwrap())
            });
            let factor =
                if matches!(self, Version::Doubled | Version::DoubledTotal) { 2 } else { 1 };
            scope.answer("share", move |_, people: u64| 60 * factor / people);
            scope.answer("count", |_, from: u64| count_down(from));
            let now = || UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
            let keep = |&cents: &u64, kept: &mut Kept, _| {
                *kept = Kept(cents);
                [(cents, 1)]
            };
            match self {
                Version::Mute => {}
                Version::Tipped => {
                    let tips = scope.input::<Payment>("tips").map(|it| it.cents);
                    amounts.concat(&tips).map(|cents| (cents, 1)).output()
                }
                Version::Clocked => amounts.map(move |cents| (cents + now(), 1)).output(),
                Version::Latest | Version::ClockedLatest => {
                    let replace = move |_: &(), latest: &mut Option<u64>, paid: Vec<u64>| {
                        let new = paid[0] + if self == Version::Latest { 0 } else { now() };
                        latest.replace(new).map(|old| (old, -1)).into_iter().chain([(new, 1)])
                    };
                    amounts.map(|cents| ((), cents)).by_key("latest", replace).output()
                }
                Version::Keeping
                | Version::Unsavable
                | Version::Unreadable
                | Version::Recursive => {
                    amounts.map(|cents| (cents, ())).by_key("kept", keep).output()
                }
                Version::Total | Version::MendedTotal | Version::DoubledTotal => {
                    let amounts = Collection::new(&amounts.map(|cents| (cents, 1)));
                    let total = amounts.map(move |cents| ((), (factor * cents) as i64)).sum();
                    total.map(|((), cents)| cents as u64).changes().output()
                }
                Version::Sorted
                | Version::SortedOddFirst
                | Version::SortedLater
                | Version::SortedTwice => {
                    self.sort(&Collection::new(&amounts.map(|cents| (cents, 1)))).changes().output()
                }
                Version::Large | Version::LargeAgain => {
                    let large = amounts.filter(|&cents| cents >= LARGE).map(|cents| (cents, 1));
                    Collection::new(&large).distinct().changes().output()
                }
                _ => amounts.map(move |cents| (factor * cents, 1)).output(),
            }
        };
        let routes = OpenApiRouter::new()
            .route("/share/{epoch}/{people}", get(share))
            .route("/count/{from}", get(count))
            .route("/unread", get(unread))
            .route("/twice", get(twice))
            .route("/latest", get(latest))
            .route("/latest/share", get(latest_share));
        let job = Job::new("payments", dataflow).input::<Payment>("payments");
        let job = if self == Version::Tipped { job.input::<Payment>("tips") } else { job };
        job.output::<u64>(&["cents"]).routes(routes)
    }
}

/// A look-up whose answer depends on the version. Its worker panics if there are no people, and
/// the route itself if there is a crowd.
async fn share(
    State(workers): State<Workers>,
    Path((epoch, people)): Path<(u64, u64)>,
) -> Result<String, Problem> {
    assert!(people < 100, "that is a crowd");
    let snapshot = workers.as_of(Some(Epoch(epoch))).await?;
    Ok(snapshot.ask::<_, u64>(WorkerId(0), "share", &people).await?.to_string())
}

/// A look-up whose worker recurses so many times.
async fn count(State(workers): State<Workers>, Path(from): Path<u64>) -> Result<String, Problem> {
    Ok(workers.as_of(None).await?.ask::<_, u64>(WorkerId(0), "count", &from).await?.to_string())
}

/// A look-up of two steps. In between it makes the file `asked`, and waits for the file `go`.
async fn twice(State(workers): State<Workers>) -> Result<String, Problem> {
    let snapshot = workers.as_of(Some(Epoch(0))).await?;
    let ask = || snapshot.ask::<_, u64>(WorkerId(0), "share", &1u64);
    let first = ask().await?;
    fs::write("asked", "").unwrap();
    while !fs::exists("go").unwrap() {
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
    Ok((first + ask().await?).to_string())
}

/// Has more questions in hand than a node has turns, and leaves them, as a long reply does whose reader is slow.
async fn unread(State(workers): State<Workers>) -> Result<String, Problem> {
    let snapshot = workers.as_of(Some(Epoch(0))).await?;
    let ask = |_| Box::pin(snapshot.ask::<_, u64>(WorkerId(0), "share", &1u64));
    let mut asks = Vec::from_iter((0..1100).map(ask));
    for ask in &mut asks {
        drop(futures_util::poll!(tokio::task::unconstrained(ask)));
    }
    fs::write("asked", "").unwrap();
    std::future::pending().await
}

/// The epoch that a look-up is about if it names none.
async fn latest(State(workers): State<Workers>) -> Result<String, Problem> {
    Ok(workers.as_of(None).await?.epoch().to_string())
}

/// One person's share of a bill, as of that epoch.
async fn latest_share(State(workers): State<Workers>) -> Result<String, Problem> {
    Ok(workers.as_of(None).await?.ask::<_, u64>(WorkerId(0), "share", &1u64).await?.to_string())
}

/// The digest of each epoch, if each adds one of these amounts to the output.
pub fn digests(amounts: &[u64]) -> Vec<String> {
    let add = |digest: &mut u64, cents| {
        *digest = digest.wrapping_add(digest_of_change(cents, 1));
        Some(format!("{digest:016x}"))
    };
    amounts.iter().scan(0, add).collect()
}
