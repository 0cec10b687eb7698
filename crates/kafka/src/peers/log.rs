//! A peer's progress log, which is looked at only now and then.

use anyhow::Result;
use tokio::time::Instant;

use crate::broker::{Brokers, Partition};
use crate::progress::Progress;
use crate::round::Round;
use crate::timings::WHOLE_ROUND_EVERY;

pub struct Log<'a> {
    progress: Progress<'a>,
    read_at: Instant,
}

impl<'a> Log<'a> {
    /// The peer may not have made its topic yet.
    pub async fn open(brokers: &'a Brokers, name: &str) -> Result<Self> {
        let log = Partition::own(brokers, &format!("{name}.progress")).await?;
        Ok(Self { progress: Progress::open(log).await?, read_at: Instant::now() })
    }

    /// The peer's last round, if it has begun.
    pub async fn head(&mut self) -> Result<Option<Round>> {
        if self.read_at.elapsed() < WHOLE_ROUND_EVERY {
            self.progress.catch_up().await?;
        } else {
            self.progress = Progress::open(self.progress.log().clone()).await?;
        }
        self.read_at = Instant::now();
        Ok(self.progress.head().map(|it| it.round.clone()))
    }
}
