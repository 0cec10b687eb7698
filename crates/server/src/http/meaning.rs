//! What the sender of a batch says that its rows mean.

mod shown;

use axum::extract::{FromRequestParts, RawPathParams};
use axum::http::request::Parts;
use utoipa::IntoParams;

use super::api::Api;
use crate::problem::Problem;
use crate::rows::{Edition, EventRules, Mapping, Records, Remarks, Vouched};

pub(super) struct Meaning {
    pub vouched: Vouched,
    /// If the rows are events.
    pub mapping: Option<Mapping>,
    /// A mere check has none.
    producer: Option<String>,
    was_applied: bool,
    /// Those that the sender has gone on past.
    doubts: u64,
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
    /// How events write a missing id, besides as an empty cell. `KIND:WORD` is only for ids of that kind.
    #[param(required = false)]
    null: Vec<String>,
    /// A field of JSON events that is spelt right, though no event may have it.
    #[param(required = false)]
    may_lack: Vec<String>,
    /// `true` has an event's bad id lose only its own links, and be counted, in place of refusing the batch.
    #[param(value_type = Option<bool>)]
    skip_bad_ids: Option<String>,
    /// How many bad ids, or other doubts, the sender has gone on past in making these rows. It only raises an alarm.
    #[param(value_type = Option<u32>)]
    doubts: Option<String>,
}

impl<S: Send + Sync> FromRequestParts<S> for Meaning {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Problem> {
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
                "may_lack" => given.may_lack.push(value.into()),
                "skip_bad_ids" => once(&mut given.skip_bad_ids)?,
                "doubts" => once(&mut given.doubts)?,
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
            may_lack,
            skip_bad_ids,
            doubts,
        } = given;
        let rules = EventRules { links: link, time, time_unit, duration, condition, nulls: null };
        let skips = skip_bad_ids.map_or(Ok(false), |it| it.parse());
        let skips =
            skips.map_err(|_| Problem::bad_request("`skip_bad_ids` must be `true` or `false`"))?;
        let doubts = doubts.map_or(Ok(0), |it| it.parse::<u32>());
        let doubts =
            doubts.map_err(|_| Problem::bad_request("`doubts` must be a whole number"))?.into();
        let (mut vouched, mut mapping) = (Vouched::new(ignore, allow_id), None);
        if rules != EventRules::default() || skips || !may_lack.is_empty() {
            mapping = Some(Mapping::new(&rules)?.skipping_bad_ids(skips).may_lack(&may_lack)?);
            vouched = vouched.with_free_text(Edition::Current);
        }
        let path = RawPathParams::from_request_parts(parts, state).await.ok();
        let producer =
            path.iter().flatten().find(|it| it.0 == "producer").map(|it| it.1.to_owned());
        Ok(Self { vouched, mapping, producer, was_applied: false, doubts })
    }
}

impl Meaning {
    /// A batch that `was_applied` is not judged again, since an earlier release may have taken it.
    pub(super) fn of_batch(self, was_applied: bool) -> Self {
        match was_applied {
            true => Self {
                vouched: self
                    .mapping
                    .as_ref()
                    .map_or_else(Vouched::everything, |it| it.again(&self.vouched)),
                was_applied,
                ..self
            },
            false => self,
        }
    }

    /// Fails if the events of these `records` lack a field that may be misspelt, and else counts their doubts.
    pub(super) async fn conclude(
        &self,
        api: &Api,
        records: &Records,
        remarks: &Remarks,
    ) -> Result<(), Problem> {
        if self.was_applied {
            return Ok(());
        }
        if let Some(mapping) = &self.mapping {
            shown::refuse_lacking(api, self.producer.as_deref(), mapping, remarks).await?;
        }
        if self.producer.is_some() {
            api.metrics
                .doubts
                .inc_by(self.doubts + records.events.as_ref().map_or(0, |it| it.doubts()));
        }
        Ok(())
    }
}
