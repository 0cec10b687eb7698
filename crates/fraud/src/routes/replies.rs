//! The parts that several replies have: their epoch, a ring, and a link.

use serde::{Serialize, Serializer};
use tidewater::{AsOf, Ids, Moment, Problem, Snapshot, Timestamp};
use tidewater_rings as rings;
use utoipa::ToSchema;

use super::ids::{Id, Names, Naming};
use crate::code::kind_of;
use crate::reads;
use crate::standing::{Muted, Standing, standings_of};

/// What every reply begins with.
#[derive(Clone, Serialize, ToSchema)]
pub struct Heading {
    #[serde(flatten)]
    pub moment: Moment,
    /// What the cluster's ids are, unless they are numbers.
    #[serde(skip_serializing_if = "Ids::are_numbers")]
    ids: Ids,
}

#[derive(Serialize, ToSchema)]
pub struct Ring {
    /// The account that names the ring: its smallest, or with text ids one of its first kind.
    ring: Id,
    /// How many accounts the ring has.
    size: u64,
    /// How many it has of each kind, if the cluster's ids have kinds. A kind with none is left out.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<std::collections::HashMap<String, u32>>)]
    kinds: Option<Kinds>,
    /// How many of its accounts are flagged.
    flagged: u64,
}

struct Kinds(Naming, Box<[u32]>);

#[derive(Serialize, ToSchema)]
pub struct Link {
    from: Id,
    to: Id,
    /// The sum of the link's deltas. It is above zero, unless the link has a sighting or a key.
    sum: i64,
    /// When its sighting lapses, in RFC 3339, or null if it has none.
    #[schema(value_type = Option<String>)]
    until: Option<Timestamp>,
    /// How many keys of `keyed_links` hold it, if any do.
    #[serde(skip_serializing_if = "Option::is_none")]
    keys: Option<u64>,
}

/// Some rings, with all that replies say of them.
pub struct Described {
    naming: Naming,
    standings: Vec<Standing>,
    pub names: Names,
}

impl Heading {
    pub async fn new(job: &Snapshot, naming: &Naming) -> Result<Self, Problem> {
        Ok(Self { moment: job.moment().await?, ids: Ids::clone(&naming.0) })
    }
}

impl Ring {
    /// A single account needs no `counts`.
    pub fn new(
        ring: rings::Ring,
        counts: Box<[u32]>,
        flagged: u64,
        (naming, names): (&Naming, &Names),
    ) -> Self {
        let kinds = naming.0.kinds().len();
        let own = || (0..kinds).map(|kind| u32::from(kind == kind_of(ring.id))).collect();
        let kinds =
            (kinds > 0).then(|| Kinds(naming.clone(), if ring.size == 1 { own() } else { counts }));
        Self { ring: names.of(ring.id), size: ring.size, kinds, flagged }
    }
}

impl Described {
    /// The request has `given` some ids, which it will have too.
    pub async fn new<'a>(
        job: &impl AsOf<Error = Problem>,
        naming: &Naming,
        rings: &[rings::Ring],
        given: impl IntoIterator<Item = (u64, &'a str)>,
    ) -> Result<Self, Problem> {
        let given = foldhash::HashMap::from_iter(given);
        let unnamed = rings.iter().map(|ring| ring.id).filter(|id| !given.contains_key(id));
        let (standings, mut names) = futures_util::try_join!(
            standings_of(job, rings, naming.0.kinds().len()),
            naming.names(job, unnamed.collect())
        )?;
        given.into_iter().for_each(|(code, id)| names.learn(code, id));
        Ok(Self { naming: naming.clone(), standings, names })
    }

    /// The ring of the account that a request names, and its description.
    pub async fn of_account(
        job: &Snapshot,
        naming: &Naming,
        id: &str,
    ) -> Result<(rings::Ring, Ring, Option<Muted>), Problem> {
        let code = naming.code(job, "id", id).await?;
        let ring = rings::ring_of(job, code).await?;
        let described = Self::new(job, naming, &[ring], [(code, id)]).await?;
        Ok((ring, described.get(0), described.muted(0)))
    }

    pub fn get(&self, place: usize) -> Ring {
        let it = &self.standings[place].0;
        Ring::new(it.ring, it.kinds[..].into(), it.flagged, (&self.naming, &self.names))
    }

    /// Why the account that is alone in that ring is muted, if it is.
    pub fn muted(&self, place: usize) -> Option<Muted> {
        self.standings[place].1
    }
}

impl Link {
    pub fn longest_text(&self) -> usize {
        self.from.text_bytes().max(self.to.text_bytes())
    }

    pub async fn all(
        job: &Snapshot,
        naming: &Naming,
        links: &[reads::Link],
    ) -> Result<Vec<Self>, Problem> {
        let names = naming.names(job, Vec::from_iter(links.iter().flat_map(|it| [it.from, it.to])));
        let names = names.await?;
        let named = |&reads::Link { from, to, sum, until, keys }| Self {
            from: names.of(from),
            to: names.of(to),
            sum,
            until,
            keys: Some(keys).filter(|&it| it > 0),
        };
        Ok(links.iter().map(named).collect())
    }
}

impl Serialize for Kinds {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.0.kinds().iter().zip(&self.1).filter(|it| *it.1 > 0))
    }
}

/// The JSON of a reply whose last field is an empty list, up to where that list's items would begin.
pub fn before_last_list(reply: &impl Serialize) -> Vec<u8> {
    let json = serde_json::to_vec(reply).expect("a reply is plain data");
    json.strip_suffix(b"]}").expect("it ends with a list").to_vec()
}
