//! What the rings job's reads give. `I` is an [`Id`], or in a cluster with text ids a `String`.

use std::collections::BTreeMap;
use std::fmt::Display;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// How many of a ring's accounts are of each kind. It is empty unless the cluster's ids have kinds.
pub type Kinds = BTreeMap<String, u64>;

/// How replies name an account.
pub trait AccountId: DeserializeOwned + Clone + Send + 'static {
    /// How requests do.
    type Given: Display;
}

/// What was read, and the epoch that it is true of.
#[derive(Clone, Debug, Deserialize)]
pub struct Read<T> {
    /// An announced epoch.
    pub epoch: u64,
    /// When it closed, in RFC 3339.
    pub closed_at: Option<String>,
    /// Whether it is true only with the links that were [assumed](super::Rings::lookup_assuming).
    #[serde(default)]
    pub hypothetical: bool,
    /// What was asked for.
    #[serde(alias = "accounts", alias = "rings", alias = "hubs")]
    #[serde(alias = "members", alias = "links", alias = "path")]
    pub found: T,
    pub(super) next: Option<String>,
}

/// An account or a ring. In JSON it is a string.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(pub u64);

/// An account, and the ring that it is in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account<I = Id> {
    /// The account.
    pub account: I,
    /// The account that names its ring.
    pub ring: I,
    /// How many accounts the ring has.
    pub size: u64,
    /// How many of them are flagged.
    pub flagged: u64,
    /// How many are of each kind.
    #[serde(default, skip_serializing_if = "Kinds::is_empty")]
    pub kinds: Kinds,
    /// Why its links connect nothing, if it is ignored or over its limit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub muted: Option<Muted>,
}

/// Why an account's links connect nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Muted {
    /// It is ignored, however many links it has.
    Ignored,
    /// It has more links than its limit.
    OverLimit,
}

/// Accounts that are connected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ring<I = Id> {
    /// The one that names them.
    pub ring: I,
    /// How many they are.
    pub size: u64,
    /// How many of them are flagged.
    pub flagged: u64,
    /// How many are of each kind.
    #[serde(default, skip_serializing_if = "Kinds::is_empty")]
    pub kinds: Kinds,
}

/// An account with many links.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hub<I = Id> {
    /// The account.
    pub account: I,
    /// How many links it has, whether they connect or not.
    pub degree: u64,
    /// False if it is ignored or over its limit.
    pub connects: bool,
}

/// A link that exists.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link<I = Id> {
    /// One of its accounts.
    pub from: I,
    /// The other.
    pub to: I,
    /// The sum of its deltas.
    pub sum: i64,
    /// When its sighting lapses, in RFC 3339, if it has one.
    pub until: Option<String>,
    /// How many keys of `keyed_links` hold it, if any do.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keys: Option<u64>,
}

/// One ring, whole: the document to file with a freeze.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Evidence<I = Id> {
    /// The cluster's id.
    pub cluster: String,
    /// The epoch that it is true of.
    pub epoch: u64,
    /// When that closed, in RFC 3339.
    pub closed_at: Option<String>,
    /// The chain that it was announced with.
    pub chain: String,
    /// Whether a `load` was unfinished when it closed, so that the ring may hold only part of it.
    #[serde(default)]
    pub loading: bool,
    /// The ring.
    #[serde(flatten)]
    pub ring: Ring<I>,
    /// Why the account is alone, and its links are not listed, if it is ignored or over its limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub muted: Option<Muted>,
    /// Its accounts.
    pub members: Vec<I>,
    /// Those of them that are flagged.
    pub flagged_members: Vec<I>,
    /// Each link that connects them, once.
    pub links: Vec<Link<I>>,
}

/// A ring whose members or flags have changed, and that has a flagged member, or an account from a ring
/// that had one in the epoch before. A list has at most 1,000, which are usually its smallest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alert<I = Id> {
    /// The ring.
    #[serde(flatten)]
    pub ring: Ring<I>,
    /// Its flagged accounts. Of over 1,000, it keeps the newly flagged, and then those from the smallest rings.
    pub flagged_members: Vec<I>,
    /// Its members whose flags this epoch has cleared.
    #[serde(default = "Vec::new", skip_serializing_if = "Vec::is_empty")]
    pub cleared: Vec<I>,
    /// The flagged rings of the epoch before that it has accounts from.
    pub was: Vec<I>,
    /// Its members that were in none of those.
    pub joined: Vec<I>,
    /// Their members that it lacks.
    pub left: Vec<I>,
    /// While its page is being read, the place of an earlier alert that has its `left`.
    #[serde(default, skip_serializing)]
    pub(crate) left_as: Option<usize>,
    /// Whether any list has been cut short.
    pub truncated: bool,
}

impl AccountId for Id {
    type Given = u64;
}

impl AccountId for String {
    type Given = String;
}

impl Serialize for Id {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

impl<'de> Deserialize<'de> for Id {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let why = |_| serde::de::Error::custom("an id is not a number; use `with_text_ids`");
        <&str>::deserialize(deserializer)?.parse().map(Id).map_err(why)
    }
}
