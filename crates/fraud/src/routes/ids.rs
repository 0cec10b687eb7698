//! Accounts as requests and replies name them, and the numbers that stand for them in the rings.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tidewater::{AsOf, Ids, Problem, Snapshot};
use tidewater_rings::Ring;
use utoipa::ToSchema;

use super::stride::ID_OVERHEAD_BYTES;
use crate::code::{first_choice, next_choice};
use crate::names::{codes_of, texts_of};

/// A larger JSON number may have been rounded on its way here.
const LARGEST_EXACT_NUMBER: u64 = (1 << 53) - 1;

/// What the cluster's ids are.
#[derive(Clone)]
pub struct Naming(pub Arc<Ids>);

/// An id that has been [checked](Naming::check), after what that returned. A number needs no text.
pub type Asked = (u64, String);

/// An account or a ring. It is a string, because JSON numbers cannot hold 64 bits.
#[derive(Clone, ToSchema)]
#[schema(value_type = String)]
pub struct Id(Form);

#[derive(Clone)]
enum Form {
    Number(u64),
    Text(Arc<str>),
}

/// The ids of some accounts, if ids are text. The hash has a random seed.
pub struct Names(Option<foldhash::HashMap<u64, Arc<str>>>);

/// An id in the body of a request to a cluster whose ids are numbers.
pub struct Number(pub u64);

/// How a request's body gives an id.
pub trait Spelling {
    fn check(self, naming: &Naming, parameter: fmt::Arguments) -> Result<Asked, Problem>;
}

impl Spelling for Number {
    fn check(self, _: &Naming, _: fmt::Arguments) -> Result<Asked, Problem> {
        Ok((self.0, String::new()))
    }
}

impl Spelling for String {
    fn check(self, naming: &Naming, parameter: fmt::Arguments) -> Result<Asked, Problem> {
        Ok((naming.check(parameter, &self)?, self))
    }
}

impl Naming {
    /// Fails unless the request's `parameter` is an id. Returns that number, or a text's first choice.
    pub fn check(&self, parameter: impl fmt::Display, id: &str) -> Result<u64, Problem> {
        let no_number = |_| format!("must be a whole number from 0 to {}, not `{id}`", u64::MAX);
        let checked = match &*self.0 {
            Ids::Numbers => id.parse().map_err(no_number),
            Ids::Text { kinds } => first_choice(id, kinds),
        };
        checked.map_err(|why| Problem::bad_request(format!("`{parameter}` {why}")))
    }

    /// Fails unless the list with this `name` has ids, and at `most` so many.
    pub fn list(
        &self,
        name: &str,
        ids: Vec<impl Spelling>,
        most: usize,
    ) -> Result<Vec<Asked>, Problem> {
        if ids.len() > most {
            let why = format!("`{name}` has {} ids, and may have {most}", ids.len());
            return Err(Problem::bad_request(why));
        }
        (0..).zip(ids).map(|(place, id)| id.check(self, format_args!("{name}[{place}]"))).collect()
    }

    /// The number of the account that the request's `parameter` names.
    pub async fn code(&self, job: &Snapshot, parameter: &str, id: &str) -> Result<u64, Problem> {
        Ok(self.codes(job, &[(self.check(parameter, id)?, id.to_owned())]).await?[0])
    }

    /// The numbers of some accounts.
    pub async fn codes(
        &self,
        job: &impl AsOf<Error = Problem>,
        asked: &[Asked],
    ) -> Result<Vec<u64>, Problem> {
        match self.0.are_numbers() {
            true => Ok(asked.iter().map(|it| it.0).collect()),
            false => codes_of(job, asked).await,
        }
    }

    /// The same, but two texts that no row has named never get one number.
    pub async fn distinct_codes(
        &self,
        job: &Snapshot,
        asked: &[Asked],
    ) -> Result<Vec<u64>, Problem> {
        let (mut codes, mut holders) =
            (self.codes(job, asked).await?, foldhash::HashMap::default());
        for (code, (_, text)) in codes.iter_mut().zip(asked) {
            while *holders.entry(*code).or_insert(text) != text {
                *code = codes_of(job, &[(next_choice(*code), text.clone())]).await?[0];
            }
        }
        Ok(codes)
    }

    /// The ids of some accounts.
    pub async fn names(
        &self,
        job: &impl AsOf<Error = Problem>,
        mut codes: Vec<u64>,
    ) -> Result<Names, Problem> {
        if self.0.are_numbers() {
            return Ok(Names(None));
        }
        codes.sort_unstable();
        codes.dedup();
        let texts = texts_of(job, &codes).await?.into_iter().zip(codes);
        Ok(Names(Some(texts.filter_map(|(text, code)| Some((code, text?.into()))).collect())))
    }

    /// The ids of some members of the ring of the account that was `asked` about.
    pub async fn members(
        &self,
        job: &Snapshot,
        ring: Ring,
        codes: &[u64],
        asked: &str,
    ) -> Result<Names, Problem> {
        let mut names = self.names(job, codes.to_vec()).await?;
        if ring.size == 1 {
            names.learn(ring.id, asked);
        }
        Ok(names)
    }
}

impl Names {
    /// Adds an id from the request, which the cluster may never have seen.
    pub fn learn(&mut self, code: u64, id: &str) {
        self.0.iter_mut().for_each(|texts| _ = texts.insert(code, id.into()));
    }

    pub fn of(&self, code: u64) -> Id {
        Id(self.0.as_ref().map_or(Form::Number(code), |texts| Form::Text(texts[&code].clone())))
    }

    pub fn of_all(&self, codes: &[u64]) -> Vec<Id> {
        codes.iter().map(|&code| self.of(code)).collect()
    }

    /// Appends a list of ids as JSON. Alerts have so many that writing each through `serde` is slow.
    pub fn write_all(&self, codes: &[u64], json: &mut Vec<u8>) {
        if self.0.is_some() || codes.is_empty() {
            return serde_json::to_writer(json, &self.of_all(codes)).expect("ids are plain data");
        }
        json.reserve(24 * codes.len());
        for (place, &code) in codes.iter().enumerate() {
            json.extend_from_slice(if place == 0 { b"[\"" } else { b",\"" });
            json.extend_from_slice(itoa::Buffer::new().format(code).as_bytes());
            json.push(b'"');
        }
        json.push(b']');
    }

    /// The length of the longest text, unless there is none. A number has an empty one.
    pub fn longest(&self) -> Option<usize> {
        self.0.as_ref().map_or(Some(0), |texts| texts.values().map(|it| it.len()).max())
    }

    /// About the memory that they take.
    pub fn bytes(&self) -> usize {
        self.0.iter().flatten().map(|(_, text)| ID_OVERHEAD_BYTES + text.len()).sum()
    }
}

impl Id {
    /// A number has no text.
    pub fn text_bytes(&self) -> usize {
        match &self.0 {
            Form::Number(_) => 0,
            Form::Text(text) => text.len(),
        }
    }
}

impl Serialize for Id {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0 {
            Form::Number(number) => serializer.serialize_str(itoa::Buffer::new().format(*number)),
            Form::Text(text) => serializer.serialize_str(text),
        }
    }
}

impl<'de> Deserialize<'de> for Number {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(NumberVisitor)
    }
}

struct NumberVisitor;

impl de::Visitor<'_> for NumberVisitor {
    type Value = Number;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an unsigned 64-bit id, as a string")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Number, E> {
        text.parse().map(Number).map_err(|_| E::invalid_value(de::Unexpected::Str(text), &self))
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<Number, E> {
        let why = || E::custom("a number this large may have been rounded; send it as a string");
        (number <= LARGEST_EXACT_NUMBER).then_some(Number(number)).ok_or_else(why)
    }
}
