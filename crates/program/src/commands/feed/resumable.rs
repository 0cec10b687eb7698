//! A source that can be fed again, after any failure and however much later.
//!
//! The invariant: no row is sent before the ledger has a fingerprint of the input through that row.
//! So a later run reads its input as far as that fingerprint, and sends nothing unless they agree.
//!
//! The same records tell a part whose input has ended how many epochs the others have. It goes on with
//! empty epochs until all have ended.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use tidewater::client::Client;
use tidewater_workload::Part;

use super::lanes::{AHEAD_PAUSES, back_off};
use super::progress::{Layout, PartRecord, Position, Progress};
use super::source::{Piece, Source};
use super::spool::Spool;

const NO_SPOOL: &str = "cannot keep the unfinished epochs in a temporary file; set TMPDIR to a \
                        folder with room for them";

pub(super) struct Resumable {
    source: Source,
    client: Client,
    layout: Layout,
    record: PartRecord,
    read: Position,
    has_ended: bool,
    /// Whether this run has marked its part as unfinished.
    is_marked: bool,
    /// How many epochs some part is known to have.
    longest: u64,
    /// Epochs that have closed with all their rows. They are yielded without any.
    finished: Range<u64>,
    /// The pieces after those, which an earlier run may have sent.
    unsettled: Spool,
    /// The feeder keeps [`Progress::acknowledged`] here.
    acknowledged: Arc<AtomicU64>,
}

impl Resumable {
    /// Reads as much of `source` as earlier runs have, and fails unless it is the same. `skip` is shown
    /// each piece that need not be sent again.
    pub async fn open(
        mut source: Source,
        client: Client,
        (part, layout): (Part, Layout),
        open_epoch: u64,
        mut skip: impl FnMut(&Piece),
    ) -> Result<Self> {
        let record = PartRecord::read(client.clone(), part).await?;
        layout.check(&client).await?;
        let earlier = record.progress();
        // A salvage opens again any epoch that has lost a batch.
        let finished = 0..earlier.acknowledged.min(open_epoch);
        let (mut read, mut unsettled) = (Position::default(), Spool::default());
        while read.pieces < earlier.read.pieces {
            let piece =
                source.next().await?.unwrap_or_else(|| Piece::whole(read.epochs, Vec::new()));
            read.advance(&piece);
            match finished.contains(&piece.epoch) {
                true => skip(&piece),
                false => unsettled.push(&piece).context(NO_SPOOL)?,
            }
        }
        ensure!(
            read == earlier.read,
            "this is not the workload that the cluster has been fed: the two differ in or before \
             epoch {}; nothing was sent; go on with the first, or use a new cluster",
            earlier.read.epochs.saturating_sub(1)
        );
        let (acknowledged, has_ended) = (Arc::new(finished.end.into()), false);
        Ok(Self {
            source,
            client,
            layout,
            record,
            read,
            has_ended,
            is_marked: false,
            longest: 0,
            finished,
            unsettled,
            acknowledged,
        })
    }

    pub fn initial_batches(&self) -> Option<u64> {
        self.source.initial_batches
    }

    pub fn acknowledged(&self) -> Arc<AtomicU64> {
        self.acknowledged.clone()
    }

    /// The next piece, which may be sent at once.
    pub async fn next(&mut self) -> Result<Option<Piece>> {
        if let Some(epoch) = self.finished.next() {
            return Ok(Some(Piece::whole(epoch, Vec::new())));
        }
        if let Some(piece) = self.unsettled.pop().context(NO_SPOOL)? {
            return Ok(Some(piece));
        }
        let piece = match self.source.next().await? {
            Some(piece) => self.check_that_others_go_on().map(|()| piece)?,
            None if self.do_others_go_on().await? => Piece::whole(self.read.epochs, Vec::new()),
            None => return Ok(None),
        };
        if self.read.pieces == 0 {
            self.layout.claim(&self.client).await?;
        }
        if !std::mem::replace(&mut self.is_marked, true) {
            self.record.set_unfinished(true).await?;
        }
        self.read.advance(&piece);
        self.save().await.map(|()| Some(piece))
    }

    /// Records that every epoch has closed.
    pub async fn finish(&mut self) -> Result<()> {
        self.save().await?;
        self.record.set_unfinished(false).await
    }

    /// Brings this part's record up to date.
    async fn save(&mut self) -> Result<()> {
        let Self { read, has_ended, .. } = *self;
        let acknowledged = self.acknowledged.load(Relaxed);
        self.record.write(Progress { read, acknowledged, has_ended }).await
    }

    /// Once this part has said that it has ended, another with no more rows may leave at any time.
    fn check_that_others_go_on(&self) -> Result<()> {
        ensure!(
            !self.record.progress().has_ended || self.source.last_epoch.is_some(),
            "this part ended at epoch {} in an earlier run; to make the workload longer, give every \
             part the same `--last-epoch`",
            self.read.epochs.saturating_sub(1)
        );
        Ok(())
    }

    /// Waits until another part has an epoch that this one lacks, or all have ended.
    async fn do_others_go_on(&mut self) -> Result<bool> {
        if self.layout.parts == 1 {
            return Ok(false);
        }
        if !std::mem::replace(&mut self.has_ended, true) {
            self.save().await?;
        }
        let mut pause = AHEAD_PAUSES[0];
        while self.longest <= self.read.epochs {
            let parts = Progress::of_all_parts(&self.client).await?;
            self.longest = parts.iter().map(|it| it.read.epochs).max().unwrap_or(0);
            let ended = parts.iter().filter(|it| it.has_ended).count() as u64;
            match self.longest > self.read.epochs {
                true => break,
                false if ended == self.layout.parts => return Ok(false),
                false => back_off(&mut pause).await,
            }
        }
        Ok(true)
    }
}
