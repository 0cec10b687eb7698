//! What the sender of a batch says that its rows mean.

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use utoipa::IntoParams;

use crate::problem::Problem;
use crate::rows::{EventRules, Mapping, Vouched};

pub(super) struct Meaning {
    pub vouched: Vouched,
    /// If the rows are events.
    pub mapping: Option<Mapping>,
}

/// The parameters that say it. Those that are lists may be repeated.
#[derive(Default, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct MeaningParameters {
    /// A column that means nothing for this input, though it looks as if it did. `*` stands for all.
    #[param(required = false)]
    ignore: Vec<String>,
    /// A real id, though it looks like a missing value or a rounded number. `*` stands for all.
    #[param(required = false)]
    allow_id: Vec<String>,
    /// `[KIND:]FIELD=[KIND:]FIELD,…`: the rows are events, and each links its first id to the others.
    #[param(required = false)]
    link: Vec<String>,
    /// The field that says when an event happened.
    time: Option<String>,
    /// `s`, `ms`, `us` or `ns`, if that time is a number.
    time_unit: Option<String>,
    /// How long after its time an event's links last, such as `90d`.
    #[param(rename = "for")]
    duration: Option<String>,
    /// Only the events that meet this condition in SQL count.
    #[param(rename = "where")]
    condition: Option<String>,
    /// How events write a missing value, besides as an empty cell.
    #[param(required = false)]
    null: Vec<String>,
}

impl<S: Sync> FromRequestParts<S> for Meaning {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Problem> {
        let mut given = MeaningParameters::default();
        for (name, value) in form_urlencoded::parse(parts.uri.query().unwrap_or("").as_bytes()) {
            let once = |only: &mut Option<String>| match only.replace(value.to_string()) {
                Some(_) => Err(Problem::bad_request(format!("`{name}` is given twice"))),
                None => Ok(()),
            };
            match &*name {
                "ignore" => given.ignore.push(value.into()),
                "allow_id" => given.allow_id.push(value.into()),
                "link" => given.link.push(value.into()),
                "null" => given.null.push(value.into()),
                "time" => once(&mut given.time)?,
                "time_unit" => once(&mut given.time_unit)?,
                "for" => once(&mut given.duration)?,
                "where" => once(&mut given.condition)?,
                _ => {}
            }
        }
        let MeaningParameters {
            ignore,
            allow_id,
            link,
            time,
            time_unit,
            duration,
            condition,
            null,
        } = given;
        let rules = EventRules { links: link, time, time_unit, duration, condition, nulls: null };
        let mapping = (rules != EventRules::default()).then(|| Mapping::new(&rules)).transpose()?;
        Ok(Self { vouched: Vouched::new(ignore, allow_id), mapping })
    }
}

impl Meaning {
    /// A batch that `was_applied` is not judged again, since an earlier release may have taken it.
    pub(super) fn of_batch(self, was_applied: bool) -> Self {
        if was_applied { Self { vouched: Vouched::everything(), ..self } } else { self }
    }
}
