//! Keeps batches and closes in order while the epochs that a salvage has reopened are filled again.
//!
//! A timer would close those whatever they lack, so this holds only with manual epochs. A salvage insists on
//! those if order matters.

use tidewater_progress::Epoch;

use super::api::Api;
use crate::problem::{Code, Problem};

/// The epoch to which a batch with an unused id is pinned, if its sender has `asked` for that one. One that
/// `follows` another is new unless it is known to be missing.
pub(super) async fn place(
    api: &Api,
    (input, producer, sequence): (&str, &str, u64),
    asked: Option<Epoch>,
    follows: bool,
) -> Result<Option<Epoch>, Problem> {
    if api.config.epoch_every.0.is_some() {
        return Ok(asked);
    }
    let (input, producer) = (input.to_owned(), producer.to_owned());
    let place = api.gateway.events.read(move |node| {
        let state = node.ledger().state();
        let is_unused = |_: &_| state.used_id(&input, &producer, sequence).is_none();
        let Some(resending) = state.resending().filter(is_unused) else { return Ok(asked) };
        let open = state.open_epoch();
        let old = state.epoch_of_missing(&input, &producer, sequence);
        let old = old.filter(|it| (open..resending.end).contains(it));
        let first = if follows { resending.end } else { resending.unknown_from };
        let own = old.unwrap_or(resending.end);
        match asked {
            None => Ok(Some(own)),
            Some(it) if it < open || old.map_or(it >= first, |old| it == old) => Ok(asked),
            Some(_) => Err(Problem::new(
                Code::EpochAhead,
                format!("a salvage has reopened epoch {open}, and this batch belongs in epoch {own}; send it there, or without `epoch`"),
            )),
        }
    });
    place.await.ok_or_else(Problem::stopping)?
}

/// Whether a reopened epoch awaits this batch, so that its place is known.
pub(super) async fn is_awaited(
    api: &Api,
    (input, producer, sequence): (&str, &str, u64),
) -> Result<bool, Problem> {
    let (input, producer) = (input.to_owned(), producer.to_owned());
    let old = api.gateway.events.read(move |node| {
        let state = node.ledger().state();
        let reopened = state.open_epoch()..state.resending()?.end;
        state.epoch_of_missing(&input, &producer, sequence).filter(|it| reopened.contains(it))
    });
    Ok(api.config.epoch_every.0.is_none() && old.await.ok_or_else(Problem::stopping)?.is_some())
}

/// Fails if `epoch` has been reopened, and still lacks any of its batches. A vote `may_be_early`, since it can come
/// along with its own producer's batches, or before another's. It then gets an error at which clients try again.
pub(super) async fn check_whole(
    api: &Api,
    epoch: Epoch,
    may_be_early: bool,
) -> Result<(), Problem> {
    let count = async || {
        let count = api.gateway.events.read(move |node| {
            let state = node.ledger().state();
            let is_reopened =
                state.resending().is_some_and(|it| (state.open_epoch()..it.end).contains(&epoch));
            if is_reopened { state.missing_from(epoch) } else { 0 }
        });
        count.await.ok_or_else(Problem::stopping)
    };
    if api.config.epoch_every.0.is_some() || count().await? == 0 {
        return Ok(());
    }
    // Another node may have acknowledged them.
    api.gateway.refresh().await?;
    match count().await? {
        0 => Ok(()),
        count => {
            let why = format!(
                "epoch {epoch} still lacks {count} of the batches that a salvage lost; resend those first, or give them up by closing it with `without_missing=true`"
            );
            Err(if may_be_early {
                Problem::unavailable(why)
            } else {
                Problem::new(Code::BatchAhead, why)
            })
        }
    }
}
