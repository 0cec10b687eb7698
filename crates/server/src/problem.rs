//! Errors, as `application/problem+json` (RFC 9457).

use std::fmt::Display;

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use tidewater_cluster::{Failure, ledger};
use tidewater_progress::Epoch;
use utoipa::ToSchema;

use crate::rows::Malformed;
use crate::timings::RETRY_AFTER;

/// What went wrong, and what to do next.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Problem {
    /// The HTTP status.
    status: u16,
    /// The status in words.
    title: &'static str,
    code: Code,
    /// What happened and what to do, for a person.
    pub(crate) detail: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) outcome: Option<Outcome>,
    /// On a `410` for its producer's highest forgotten id: whether that was applied with these rows.
    #[serde(skip_serializing_if = "Option::is_none")]
    same_rows: Option<bool>,
    /// The row at fault, from 1, not counting a header.
    #[serde(skip_serializing_if = "Option::is_none")]
    row: Option<u64>,
    /// The line of CSV at fault, from 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    line: Option<u64>,
    /// The column at fault.
    #[serde(skip_serializing_if = "Option::is_none")]
    column: Option<&'static str>,
    /// Whether the batch only waits for its epoch, so that its producer should not give up.
    #[serde(skip)]
    pub(crate) is_early: bool,
    /// Whether only another node can answer, however long this one tries.
    #[serde(skip)]
    pub(crate) is_misdirected: bool,
    /// Whether the workers moved in the middle of a read, so that it can begin again at once.
    #[serde(skip)]
    pub(crate) is_superseded: bool,
}

/// The kind of problem, for a program.
#[derive(Clone, Copy, Debug, Serialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Code {
    BadRequest,
    Unauthorized,
    Forbidden,
    NotFound,
    WrongMethod,
    TooSlow,
    Conflict,
    EpochClosed,
    EpochAhead,
    BatchConflict,
    BatchAhead,
    HistoryChanged,
    ReadingBack,
    Gone,
    TooLarge,
    UnsupportedType,
    SearchLimit,
    RingTooLarge,
    Overloaded,
    Internal,
    Unavailable,
}

/// Of a failed `PUT`: `refused` if this attempt will never be applied, and otherwise `unknown`.
#[derive(Clone, Copy, Debug, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Outcome {
    Refused,
    Unknown,
}

impl Code {
    fn status(self) -> StatusCode {
        match self {
            Code::BadRequest => StatusCode::BAD_REQUEST,
            Code::Unauthorized => StatusCode::UNAUTHORIZED,
            Code::Forbidden => StatusCode::FORBIDDEN,
            Code::NotFound => StatusCode::NOT_FOUND,
            Code::WrongMethod => StatusCode::METHOD_NOT_ALLOWED,
            Code::TooSlow => StatusCode::REQUEST_TIMEOUT,
            Code::Conflict
            | Code::EpochClosed
            | Code::EpochAhead
            | Code::BatchConflict
            | Code::BatchAhead
            | Code::HistoryChanged
            | Code::ReadingBack => StatusCode::CONFLICT,
            Code::Gone => StatusCode::GONE,
            Code::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Code::UnsupportedType => StatusCode::UNSUPPORTED_MEDIA_TYPE,
            Code::SearchLimit | Code::RingTooLarge => StatusCode::UNPROCESSABLE_ENTITY,
            Code::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            Code::Internal => StatusCode::INTERNAL_SERVER_ERROR,
            Code::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

impl Problem {
    pub(crate) fn new(code: Code, detail: impl Into<String>) -> Problem {
        let (status, detail) = (code.status(), detail.into());
        let (status, title) = (status.as_u16(), status.canonical_reason().unwrap_or(""));
        let (outcome, same_rows, row, line, column, is_early, is_misdirected) = Default::default();
        Problem {
            status,
            title,
            code,
            detail,
            outcome,
            same_rows,
            row,
            line,
            column,
            is_early,
            is_misdirected,
            is_superseded: false,
        }
    }

    /// `400`: the request is wrong.
    pub fn bad_request(detail: impl Into<String>) -> Problem {
        Problem::new(Code::BadRequest, detail)
    }

    /// `404`: there is no such thing, or not yet.
    pub fn not_found(detail: impl Into<String>) -> Problem {
        Problem::new(Code::NotFound, detail)
    }

    /// `409`: the request does not fit the present state.
    pub fn conflict(detail: impl Into<String>) -> Problem {
        Problem::new(Code::Conflict, detail)
    }

    /// `422`: a search has done as much work as it may, and has no answer.
    pub fn search_limit(detail: impl Into<String>) -> Problem {
        Problem::new(Code::SearchLimit, detail)
    }

    /// `422`: a ring has too many members for one reply.
    pub fn ring_too_large(detail: impl Into<String>) -> Problem {
        Problem::new(Code::RingTooLarge, detail)
    }

    /// Whether the same request may succeed later.
    pub(crate) fn may_pass(&self) -> bool {
        matches!(self.code, Code::Overloaded | Code::Unavailable)
    }

    /// `410`: the answer is no longer kept.
    pub fn gone(detail: impl Into<String>) -> Problem {
        Problem::new(Code::Gone, detail)
    }

    /// `500`: the job or the server has a bug.
    pub fn internal(detail: impl Into<String>) -> Problem {
        Problem::new(Code::Internal, detail)
    }

    /// `503`: a fault is in the way. The client should try again, perhaps on another node.
    pub fn unavailable(detail: impl Into<String>) -> Problem {
        Problem::new(Code::Unavailable, detail)
    }

    pub(crate) fn bug(error: impl Display) -> Problem {
        tracing::error!(%error, "cannot answer a request");
        Problem::internal(format!("the job's types do not fit its routes: {error}"))
    }

    pub(crate) fn panic(message: String) -> Problem {
        Problem::internal(format!("the job panicked on this request: {message}"))
    }

    pub(crate) fn no_thread() -> Problem {
        Problem::unavailable("this node is stopping, or can start no thread; try another node")
    }

    /// For a reader who would carry what it has taken from one history into the one that begins at `first`.
    pub(crate) fn new_history(first: Epoch) -> Problem {
        let detail = format!(
            "a new history begins with epoch {first}, because a job change could not go on from the \
             output that was announced before it. Discard what you took from earlier epochs, and \
             start again from look-ups of epoch {first} or later"
        );
        Problem::new(Code::HistoryChanged, detail)
    }

    pub(crate) fn stopping() -> Problem {
        Problem::unavailable("this node is stopping; try another")
    }

    /// `410` if `epoch` is before `oldest`.
    pub(crate) fn check_retained(epoch: Epoch, oldest: Epoch) -> Result<(), Problem> {
        let why = || format!("epoch {epoch} is no longer retained; the oldest is {oldest}");
        if epoch < oldest { Err(Problem::gone(why())) } else { Ok(()) }
    }

    pub(crate) fn with_outcome(self, outcome: Outcome) -> Problem {
        Problem { outcome: Some(outcome), ..self }
    }

    pub(crate) fn with_same_rows(self, same_rows: Option<bool>) -> Problem {
        Problem { same_rows, ..self }
    }
}

impl From<Malformed> for Problem {
    fn from(malformed: Malformed) -> Problem {
        let Malformed { row, line, column, .. } = malformed;
        Problem { row, line, column, ..Problem::bad_request(malformed.to_string()) }
    }
}

impl From<Failure> for Problem {
    fn from(failure: Failure) -> Problem {
        use ledger::{Failure as Ledger, TimeObjection as Time};
        let code = match &failure {
            Failure::Ledger(Ledger::Overloaded) | Failure::Backpressure(_) => Code::Overloaded,
            Failure::Ledger(Ledger::NoRoom | Ledger::NoRoomAhead { .. }) => Code::Overloaded,
            Failure::Ledger(Ledger::NoRoomInDoubt { .. }) => Code::Overloaded,
            Failure::TooManyLookUps(_) | Failure::NoRoomToRework(_) => Code::Overloaded,
            Failure::Unpriced(_) => Code::Overloaded,
            Failure::TooLarge { .. } | Failure::EpochFull(_) => Code::TooLarge,
            Failure::Ledger(Ledger::TooManyBookmarks) => Code::TooLarge,
            Failure::Ledger(Ledger::EpochClosed { .. }) => Code::EpochClosed,
            Failure::Ledger(Ledger::TooManyProducers { .. }) => Code::Overloaded,
            Failure::Ledger(Ledger::EpochNotOpen { .. } | Ledger::SessionAhead { .. }) => {
                Code::EpochAhead
            }
            Failure::Ledger(Ledger::Time(Time::BeforeLast(_) | Time::AheadOfClocks(_))) => {
                Code::BadRequest
            }
            Failure::Ledger(Ledger::Time(
                Time::NoClock | Time::Doubted(_) | Time::BeyondLimit(_),
            )) => Code::Unavailable,
            Failure::Ledger(Ledger::Time(_)) => Code::Conflict,
            Failure::Ledger(Ledger::DifferentContents) => Code::BatchConflict,
            Failure::Ledger(
                Ledger::PartsDisagree { .. }
                | Ledger::VoteWaits
                | Ledger::BookmarkMoved { .. }
                | Ledger::Token(_)
                | Ledger::Resize(_)
                | Ledger::Build(_),
            ) => Code::Conflict,
            Failure::Ledger(Ledger::Forgotten) | Failure::JobChanged(_) => Code::Gone,
            Failure::ReadingBack { .. } | Failure::GatheringEpochs => Code::ReadingBack,
            Failure::NotAnnounced(_) => Code::NotFound,
            Failure::Job(_) => Code::Internal,
            Failure::Ledger(_)
            | Failure::Recovering
            | Failure::Superseded
            | Failure::Withdrawn
            | Failure::OtherBuild
            | Failure::WrongBuild(_) => Code::Unavailable,
        };
        let is_early = matches!(
            failure,
            Failure::Ledger(
                Ledger::NoRoomAhead { .. } | Ledger::NoRoomInDoubt { ahead_of: Some(_) }
            )
        );
        let is_misdirected = matches!(failure, Failure::OtherBuild | Failure::WrongBuild(_));
        let is_superseded = matches!(failure, Failure::Superseded);
        Problem {
            is_early,
            is_misdirected,
            is_superseded,
            ..Problem::new(code, failure.to_string())
        }
    }
}

impl Display for Problem {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.detail)
    }
}

impl std::error::Error for Problem {}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let mut response = (self.code.status(), Json(&self)).into_response();
        let mut set = |name, value| response.headers_mut().insert(name, value);
        set(header::CONTENT_TYPE, HeaderValue::from_static("application/problem+json"));
        match self.code {
            Code::Overloaded | Code::Unavailable => {
                set(header::RETRY_AFTER, RETRY_AFTER.as_secs().into())
            }
            Code::Unauthorized => set(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer")),
            _ => None,
        };
        response.extensions_mut().insert(self);
        response
    }
}
