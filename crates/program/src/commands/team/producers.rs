//! Sends a team's rows as CSV, and closes their epochs.

use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use tidewater::client::{Batch, Client};
use tidewater_fraud::{FLAGS, HUB_LIMITS, SIGHTINGS};
use tidewater_workload::Part;
use tidewater_workload::team::{Rows, START, Team};
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep_until};

use super::schedule::Schedule;

/// A piece of the backfill has at most so many rows, of about 110 bytes each.
const PIECE_ROWS: u64 = 20_000;
const PIECES_AT_ONCE: usize = 4;
/// So many epochs' batches may be unanswered before the producers fall behind their schedule too.
const EPOCHS_AT_ONCE: usize = 4;
/// A cluster takes no batch for an epoch that is over 20 after the open one, which another part may hold open.
const MOST_EPOCHS_AHEAD: u64 = 20;

/// When an epoch's last batch was acknowledged, and then its close.
pub type Steps = [Instant; 2];

/// Sends and closes epoch 0.
pub async fn load(team: &Arc<Team>, clients: &[Client], part: Part) -> Result<Steps> {
    if part.index() == 0 {
        let limit = Batch::csv(format!("kind,max_degree\n*,{}\n", team.hub_limit()));
        clients[0].producer(HUB_LIMITS, "team").send(0, Some(0), &limit).await?;
    }
    let pieces = team.pieces(part, PIECE_ROWS).into_iter().enumerate().map(|(number, piece)| {
        let (lane, sequence) = (number % PIECES_AT_ONCE, number / PIECES_AT_ONCE);
        let name = format!("load-{}-{lane}", part.index());
        send(
            team,
            &clients[number % clients.len()],
            (name, sequence as u64),
            (0, piece),
            Instant::now(),
        )
    });
    stream::iter(pieces).buffered(PIECES_AT_ONCE).try_collect::<()>().await?;
    close(&clients[0], 0, part).await
}

/// Spreads each later epoch over so many `batches`, and one more as it is due. It `tells` of each close, and
/// is told of the last epoch that was `announced`.
pub async fn run(
    team: &Arc<Team>,
    clients: &[Client],
    (part, batches): (Part, u32),
    schedule: Schedule,
    (tells, announced): (UnboundedSender<Steps>, watch::Receiver<u64>),
) -> Result<()> {
    let lanes = (batches as usize + 1).max(clients.len());
    let send_epoch = async |epoch: u64| {
        announced.clone().wait_for(|&last| epoch <= last + MOST_EPOCHS_AHEAD).await?;
        let sends = part.split(lanes as u64).enumerate().map(|(lane, piece)| {
            let left = if batches == 0 { 0.0 } else { 1.0 - (lane + 1) as f64 / lanes as f64 };
            let (name, at) =
                (format!("team-{}-{lane}", part.index()), schedule.after(epoch as f64 - left));
            send(team, &clients[lane % clients.len()], (name, epoch), (epoch, piece), at)
        });
        futures_util::future::try_join_all(sends).await.map(|_| epoch)
    };
    let (acknowledged, mut closable) = tokio::sync::mpsc::unbounded_channel();
    let epochs = stream::iter(1..=schedule.last_epoch).map(send_epoch).buffered(EPOCHS_AT_ONCE);
    let sending = epochs.try_for_each(move |epoch| {
        acknowledged.send(epoch).ok();
        std::future::ready(Ok(()))
    });
    let closing = async {
        while let Some(epoch) = closable.recv().await {
            // Only the open epoch takes votes, and another part may have yet to vote for the last.
            announced.clone().wait_for(|&last| part.count() == 1 || epoch <= last + 1).await?;
            tells.send(close(&clients[0], epoch, part).await?).ok();
        }
        Ok(())
    };
    tokio::try_join!(sending, closing).map(drop)
}

/// Makes one `piece` of an epoch at once, and sends it `at` that instant.
async fn send(
    team: &Arc<Team>,
    client: &Client,
    (name, sequence): (String, u64),
    (epoch, piece): (u64, Part),
    at: Instant,
) -> Result<()> {
    let team = team.clone();
    let [sightings, flags] = spawn_blocking(move || as_csv(&team.rows(epoch, piece))).await?;
    sleep_until(at).await;
    let send = async |input, batch: Option<Batch>| match batch {
        Some(batch) => {
            client.producer(input, &name).send(sequence, Some(epoch), &batch).await.map(drop)
        }
        None => Ok(()),
    };
    tokio::try_join!(send(SIGHTINGS, sightings), send(FLAGS, flags))?;
    Ok(())
}

async fn close(client: &Client, epoch: u64, part: Part) -> Result<Steps> {
    let acknowledged = Instant::now();
    client.close_at(epoch, Some((part.index(), part.count())), &time_of(epoch).to_string()).await?;
    Ok([acknowledged, Instant::now()])
}

fn time_of(epoch: u64) -> humantime::Rfc3339Timestamp {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(START + epoch))
}

/// A batch of sightings and one of flags, if there are any.
fn as_csv(Rows { sightings, flags }: &Rows) -> [Option<Batch>; 2] {
    let (mut of_sightings, mut of_flags) =
        (b"from,to,until\n".to_vec(), b"account,value\n".to_vec());
    for &(from, to, lapse) in sightings {
        from.write(&mut of_sightings);
        of_sightings.push(b',');
        to.write(&mut of_sightings);
        writeln!(of_sightings, ",{}", time_of(lapse)).expect("a vector takes any bytes");
    }
    for &(account, value) in flags {
        account.write(&mut of_flags);
        writeln!(of_flags, ",{value}").expect("a vector takes any bytes");
    }
    [(of_sightings, sightings.len()), (of_flags, flags.len())]
        .map(|(text, rows)| (rows > 0).then(|| Batch::csv(text)))
}
