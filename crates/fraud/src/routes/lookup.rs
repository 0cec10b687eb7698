//! The ring of one account or of many, as it is or as it would be with some more links.

use std::ops::Not;
use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::State;
use axum::response::Response;
use axum::{Extension, Json};
use futures_util::try_join;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewater::rows::Vouched;
use tidewater::{Path, Problem, Query, Snapshot, Workers};
use tidewater_rings::rings_of;
use utoipa::ToSchema;

use super::batcher::Batcher;
use super::ids::{Asked, Id, Naming, Number, Spelling};
use super::replies::{Described, Heading, Ring};
use super::requests::{InQuery, LARGEST_PAGE, MOST_LINKS, ROW_BYTES, When, json_in, reply};
use crate::assuming::assuming;
use crate::standing::{Muted, Standing};

/// Our clients halve a list of long ids until it fits in a body of 1 MiB.
const FULL_BODY_BYTES: usize = 256 << 10;
/// So many fit in a third of a body, however long their ids are.
const MOST_ASSUMED: usize = 100;
/// A look-up that must read more links than this waits for a turn as a long read.
const FEW_LINKS: usize = 4096;
/// About what a link takes while it is searched.
const LINK_BYTES: usize = 64;

/// Look-ups of up to so many accounts share their reads.
const FEW_ACCOUNTS: usize = 16;

/// The small look-ups that wait for a read of the latest epoch.
pub type Latest = Batcher<Vec<Asked>, (Heading, Vec<AccountInRing>)>;

/// An account's ring.
#[derive(Serialize, ToSchema)]
pub struct Account {
    #[serde(flatten)]
    heading: Heading,
    #[serde(flatten)]
    ring: Ring,
    /// Why the account's links connect nothing, if it is ignored or over its limit.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    muted: Option<Muted>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct Lookup<I> {
    /// Their ids.
    accounts: Vec<I>,
    /// Up to 100 links, each as a list of its two ids. The answer is as if they existed, and nothing is stored.
    #[serde(default = "Vec::new")]
    #[schema(value_type = Vec<Vec<String>>)]
    assuming: Vec<Vec<I>>,
    /// Real ids of those links, though they look like missing values or rounded numbers. `*` stands for all.
    #[serde(default)]
    allow_ids: Vec<String>,
}

/// The rings of many accounts.
#[derive(Serialize, ToSchema)]
struct Accounts {
    #[serde(flatten)]
    heading: Heading,
    /// True if links were assumed, and left out otherwise.
    #[serde(skip_serializing_if = "Not::not")]
    hypothetical: bool,
    /// In the order that they were asked for.
    accounts: Vec<AccountInRing>,
}

#[derive(Serialize, ToSchema)]
pub struct AccountInRing {
    account: Id,
    #[serde(flatten)]
    ring: Ring,
    /// Why the account's links connect nothing, if it is ignored or over its limit.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    muted: Option<Muted>,
}

/// The ring that an account is in, and its size.
#[utoipa::path(
    get,
    path = "/v1/accounts/{id}",
    params(("id" = String, Path, description = "Any account"), InQuery, When),
    responses(
        (status = 200, body = Account),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub async fn account(
    State(workers): State<Workers>,
    Extension(naming): Extension<Naming>,
    Extension(latest): Extension<Arc<Latest>>,
    Path(id): Path<String>,
    Query(in_query): Query<InQuery>,
    Query(when): Query<When>,
) -> Result<Json<Account>, Problem> {
    let id = in_query.or(id)?;
    let asked = vec![(naming.check("id", &id)?, id)];
    let Accounts { heading, mut accounts, .. } =
        look_up_few((workers, latest), naming, when, asked).await?;
    let AccountInRing { ring, muted, .. } = accounts.remove(0);
    Ok(Json(Account { heading, ring, muted }))
}

/// The rings of up to 10,000 accounts, all as of one epoch, and perhaps as if some more links existed.
#[utoipa::path(
    post,
    path = "/v1/lookup",
    params(When),
    request_body = Lookup<String>,
    responses(
        (status = 200, body = Accounts),
        (status = "default", body = Problem, content_type = "application/problem+json"),
    ),
)]
pub async fn lookup(
    State(workers): State<Workers>,
    Extension(naming): Extension<Naming>,
    Extension(latest): Extension<Arc<Latest>>,
    Query(when): Query<When>,
    body: Bytes,
) -> Result<Response, Problem> {
    let rows = body.split(|&it| it == b',').take(LARGEST_PAGE).count();
    // Only links make a list within a list. An id with a bracket just has more room than it needs.
    let may_search = body.iter().filter(|&&it| it == b'[').nth(1).is_some();
    let searched = if may_search { FEW_LINKS * LINK_BYTES } else { 0 };
    let _room = workers.room(rows * ROW_BYTES + 2 * body.len() + searched).await?;
    let (asked, ends) = match naming.0.are_numbers() {
        true => asked_in::<Number>(&body, &naming),
        false => asked_in::<String>(&body, &naming),
    }?;
    // A client that fills a request, in ids or in bytes, has more to ask of the same epoch.
    let is_full = asked.len() == LARGEST_PAGE || body.len() >= FULL_BODY_BYTES;
    if asked.len() <= FEW_ACCOUNTS && ends.is_empty() && !is_full {
        return reply(asked.len(), look_up_few((workers, latest), naming, when, asked).await?)
            .await;
    }
    let (workers, naming, asked, ends) = (&workers, &naming, &asked, &ends);
    let read = |job: Snapshot| async move {
        let accounts = match ends.is_empty() {
            true => Box::pin(look_up(&job, naming, asked)).await?,
            false => Box::pin(look_up_assuming((workers, &job), naming, asked, ends)).await?,
        };
        if is_full {
            job.hold();
        }
        Ok(accounts)
    };
    reply(asked.len(), workers.read(when.epoch(), read).await?).await
}

async fn look_up_few(
    (workers, latest): (Workers, Arc<Latest>),
    naming: Naming,
    when: When,
    asked: Vec<Asked>,
) -> Result<Accounts, Problem> {
    let epoch = when.epoch();
    let read = move |lists: Vec<Vec<Asked>>| async move {
        let lengths = Vec::from_iter(lists.iter().map(Vec::len));
        let (naming, all) = (&naming, &Vec::from_iter(lists.into_iter().flatten()));
        let found = workers.read(epoch, |job| async move { look_up(&job, naming, all).await });
        let Accounts { heading, accounts, .. } = found.await?;
        let mut accounts = accounts.into_iter();
        let own = |length| (heading.clone(), accounts.by_ref().take(length).collect());
        Ok(Vec::from_iter(lengths.into_iter().map(own)))
    };
    // A named epoch may have to be waited for, which must not hold up other requests.
    let (heading, accounts) = match epoch {
        Some(_) => Box::pin(read(vec![asked])).await?.remove(0),
        None => latest.ask(asked, read).await?,
    };
    Ok(Accounts { heading, hypothetical: false, accounts })
}

/// The accounts, and the two ends of each assumed link in turn.
fn asked_in<I: Spelling + DeserializeOwned>(
    body: &[u8],
    naming: &Naming,
) -> Result<(Vec<Asked>, Vec<Asked>), Problem> {
    let Lookup::<I> { accounts, assuming, allow_ids } = json_in(body)?;
    let vouched = Vouched::new(Vec::new(), allow_ids);
    if assuming.len() > MOST_ASSUMED {
        let why = format!("`assuming` has {} links, and may have {MOST_ASSUMED}", assuming.len());
        return Err(Problem::bad_request(why));
    }
    let mut ends = Vec::new();
    for (place, link) in assuming.into_iter().enumerate() {
        let name = format!("assuming[{place}]");
        if link.len() != 2 {
            let why = format!("`{name}` must have the two ids of a link, not {}", link.len());
            return Err(Problem::bad_request(why));
        }
        let link = naming.list(&name, link, 2)?;
        // An input would refuse such a link, so the answer would be one that can never come true.
        let mut texts = link.iter().filter(|_| !naming.0.are_numbers());
        if let Some(why) = texts.find_map(|it| vouched.doubt_about(&it.1)) {
            return Err(Problem::bad_request(format!(
                "in `{name}`, {why}; a look-up takes `allow_ids`"
            )));
        }
        ends.extend(link);
    }
    Ok((naming.list("accounts", accounts, LARGEST_PAGE)?, ends))
}

async fn look_up(job: &Snapshot, naming: &Naming, asked: &[Asked]) -> Result<Accounts, Problem> {
    // Nearly every id has its first choice. So that is checked beside the last questions, and not before the first.
    let mut codes = Vec::from_iter(asked.iter().map(|it| it.0));
    let describe = |codes: &[u64], rings: Vec<_>| {
        let given = Vec::from_iter(codes.iter().zip(asked).map(|(&code, id)| (code, &*id.1)));
        async move { Described::new(job, naming, &rings, given).await }
    };
    // It is the workers who say whether an epoch can be read, so they are asked even about nobody.
    let rings = rings_of(job, if codes.is_empty() { &[0] } else { &codes }).await?;
    let (mut rings, right) = try_join!(describe(&codes, rings), naming.codes(job, asked))?;
    if right != codes {
        codes = right;
        rings = Box::pin(describe(&codes, rings_of(job, &codes).await?)).await?;
    }
    let in_ring = |(place, code): (usize, u64)| {
        // Two ids that no row has named may have one code.
        rings.names.learn(code, &asked[place].1);
        let (ring, muted) = (rings.get(place), rings.muted(place));
        AccountInRing { account: rings.names.of(code), ring, muted }
    };
    let accounts = codes.into_iter().enumerate().map(in_ring).collect();
    Ok(Accounts { heading: Heading::new(job, naming).await?, hypothetical: false, accounts })
}

async fn look_up_assuming(
    (workers, job): (&Workers, &Snapshot),
    naming: &Naming,
    asked: &[Asked],
    ends: &[Asked],
) -> Result<Accounts, Problem> {
    let all = [asked, ends].concat();
    let codes = naming.distinct_codes(job, &all).await?;
    let (accounts, ends) = codes.split_at(asked.len());
    let links = Vec::from_iter(ends.chunks(2).map(|it| (it[0], it[1])));
    let within = |most_links| assuming(job, naming.0.kinds(), accounts, &links, most_links);
    let standings = match within(FEW_LINKS).await? {
        Some(standings) => standings,
        None => {
            let _turn = workers.long_read().await?;
            within(MOST_LINKS).await?.ok_or_else(|| {
                Problem::search_limit(
                    "these links may put an account over its limit, and what that leaves of its ring \
                     is too much for one search; look the accounts up without `assuming`",
                )
            })?
        }
    };
    let given = foldhash::HashSet::from_iter(&codes);
    let rings = standings.iter().map(|it| it.0.ring.id).filter(|it| !given.contains(it));
    let mut names = naming.names(job, rings.collect()).await?;
    codes.iter().zip(&all).for_each(|(&code, id)| names.learn(code, &id.1));
    let in_ring = |(&code, (it, muted)): (&u64, Standing)| AccountInRing {
        account: names.of(code),
        ring: Ring::new(it.ring, it.kinds.into(), it.flagged, (naming, &names)),
        muted,
    };
    let accounts = accounts.iter().zip(standings).map(in_ring).collect();
    Ok(Accounts { heading: Heading::new(job, naming).await?, hypothetical: true, accounts })
}
