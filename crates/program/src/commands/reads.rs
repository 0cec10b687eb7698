//! The commands that print lists: `lookup`, `rings`, `hubs`, `links` and `path`.
//!
//! Rows go to standard output, as CSV or as JSON lines, and their epoch goes to standard error.

use std::io::{self, Write};

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater::Target;
use tidewater::client::Client;
use tidewater::client::rings::{Id, Pages, Read};

/// How many ids of standard input are looked up at a time.
const IDS_AT_A_TIME: usize = 200_000;

#[derive(clap::Subcommand)]
pub enum Reads {
    /// Show the rings of many accounts, all as of one epoch.
    Lookup {
        /// The accounts. With none, they are read from standard input, one on each line.
        accounts: Vec<u64>,
        #[command(flatten)]
        flags: Flags,
    },
    /// List the rings, largest first.
    Rings {
        /// Leave out the rings with fewer accounts.
        #[arg(long, default_value_t = 2)]
        min_size: u64,
        /// Leave out the rings with more accounts.
        #[arg(long)]
        max_size: Option<u64>,
        /// List at most this many.
        #[arg(long, default_value_t = 100)]
        limit: usize,
        #[command(flatten)]
        flags: Flags,
    },
    /// List the 100 accounts with the most links.
    Hubs {
        #[command(flatten)]
        flags: Flags,
    },
    /// List an account's links.
    Links {
        /// The account's id.
        account: u64,
        /// List all the links of its ring.
        #[arg(long)]
        ring: bool,
        #[command(flatten)]
        flags: Flags,
    },
    /// List the accounts on a shortest path. There are none if its ends are in different rings.
    Path {
        /// The account that it begins with.
        start: u64,
        /// The account that it ends with.
        end: u64,
        #[command(flatten)]
        flags: Flags,
    },
}

#[derive(clap::Args)]
pub struct Flags {
    /// As of this announced epoch. By default, the latest.
    #[arg(long)]
    epoch: Option<u64>,
    #[command(flatten)]
    target: Target,
    /// Print each row as a line of JSON, with its epoch.
    #[arg(long)]
    json: bool,
}

struct Printer {
    client: Client,
    /// Once anything has been printed, the epoch of that.
    epoch: Option<u64>,
    /// The header, until it has been printed.
    header: Option<&'static str>,
    json: bool,
}

impl Reads {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Lookup { accounts, flags } => {
                let mut printer = Printer::new(flags, "account,ring,size")?;
                match accounts.is_empty() {
                    true => printer.look_up(ids_of_standard_input()).await,
                    false => printer.look_up(accounts.into_iter().map(Ok)).await,
                }
            }
            Self::Rings { min_size, max_size, limit, flags } => {
                let mut printer = Printer::new(flags, "ring,size")?;
                let sizes = min_size..=max_size.unwrap_or(u64::MAX);
                printer.pages(printer.client.rings(printer.epoch).largest(sizes), limit).await
            }
            Self::Hubs { flags } => {
                let mut printer = Printer::new(flags, "account,degree,connects")?;
                let hubs = printer.client.rings(printer.epoch).hubs().await?;
                printer.rows(&hubs, &hubs.found)
            }
            Self::Links { account, ring, flags } => {
                let mut printer = Printer::new(flags, "from,to,sum")?;
                let rings = printer.client.rings(printer.epoch);
                let pages = if ring { rings.ring_links(account) } else { rings.links(account) };
                printer.pages(pages, usize::MAX).await
            }
            Self::Path { start, end, flags } => {
                #[derive(Serialize)]
                struct Step {
                    account: Id,
                }
                let mut printer = Printer::new(flags, "account")?;
                let path = printer.client.rings(printer.epoch).path(start, end).await?;
                printer.rows(&path, path.found.iter().flatten().map(|&account| Step { account }))
            }
        }
    }
}

fn ids_of_standard_input() -> impl Iterator<Item = Result<u64>> {
    let parse = |(number, line): (u64, io::Result<String>)| {
        let line = line.with_context(|| format!("cannot read line {number} as UTF-8"))?;
        let text = line.trim_start_matches('\u{feff}').trim();
        let why = || format!("line {number}: `{text}` is not an account's id");
        (!text.is_empty()).then(|| text.parse().with_context(why)).transpose()
    };
    (1..)
        .zip(io::BufRead::lines(io::BufReader::new(io::stdin())))
        .map(parse)
        .filter_map(Result::transpose)
}

impl Printer {
    fn new(Flags { epoch, target, json }: Flags, header: &'static str) -> Result<Self> {
        Ok(Self { client: target.client()?, epoch, header: Some(header), json })
    }

    async fn look_up(&mut self, mut ids: impl Iterator<Item = Result<u64>>) -> Result<()> {
        loop {
            let some: Vec<u64> = ids.by_ref().take(IDS_AT_A_TIME).collect::<Result<_>>()?;
            let accounts = self.client.rings(self.epoch).lookup(&some).await?;
            self.rows(&accounts, &accounts.found)?;
            if some.len() < IDS_AT_A_TIME {
                return Ok(());
            }
        }
    }

    async fn pages<T>(&mut self, mut pages: Pages<T>, mut left: usize) -> Result<()>
    where
        T: Serialize + DeserializeOwned,
    {
        while left > 0
            && let Some(page) = pages.next(left).await?
        {
            self.rows(&page, &page.found)?;
            left = left.saturating_sub(page.found.len());
        }
        Ok(())
    }

    fn rows<T>(&mut self, read: &Read<T>, rows: impl IntoIterator<Item: Serialize>) -> Result<()> {
        #[derive(Serialize)]
        struct Line<'a, R> {
            epoch: u64,
            closed_at: Option<&'a str>,
            #[serde(flatten)]
            row: R,
        }
        let (epoch, closed_at, mut text) = (read.epoch, read.closed_at.as_deref(), Vec::new());
        self.epoch = Some(epoch);
        if self.json {
            for row in rows {
                serde_json::to_writer(&mut text, &Line { epoch, closed_at, row })?;
                text.push(b'\n');
            }
        } else {
            if let Some(header) = self.header.take() {
                let when = closed_at.map_or(String::new(), |at| format!(", which closed at {at}"));
                eprintln!("As of epoch {epoch}{when}:");
                writeln!(text, "{header}")?;
            }
            let mut csv = csv::WriterBuilder::new().has_headers(false).from_writer(&mut text);
            rows.into_iter().try_for_each(|row| csv.serialize(row))?;
        }
        Ok(io::stdout().write_all(&text)?)
    }
}
