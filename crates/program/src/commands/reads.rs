//! The commands that print lists: `lookup`, `rings`, `hubs`, `links` and `path`, and with them
//! `alerts` and `evidence`.
//!
//! Rows go to standard output, as CSV or as JSON lines, and their epoch goes to standard error.

mod alerts;
mod evidence;
mod post;
mod saving;

use std::io::{self, Write};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidewater::client::Client;
use tidewater::client::rings::{Account, Hub, Kinds, Link, Muted, Pages, Read, Ring, Rings};
use tidewater::{Ids, Target};

/// How many ids of standard input are looked up at a time.
const IDS_AT_A_TIME: usize = 200_000;

#[derive(clap::Subcommand)]
pub enum Reads {
    /// Show the rings of many accounts, all as of one epoch.
    Lookup {
        /// The accounts. With none, they are read from standard input, one on each line.
        accounts: Vec<String>,
        /// Answer as if these two accounts were linked. It may be given up to 100 times, and nothing is stored.
        #[arg(long, num_args = 2, value_names = ["ACCOUNT", "OTHER"])]
        assuming: Vec<String>,
        /// A real id of such a link, though it looks like a missing value or a rounded number. May be repeated.
        #[arg(long, value_name = "ID", requires = "assuming", allow_hyphen_values = true)]
        allow_id: Vec<String>,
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
        /// Leave out the rings that have no flagged member.
        #[arg(long)]
        flagged: bool,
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
        account: String,
        /// List all the links of its ring.
        #[arg(long)]
        ring: bool,
        #[command(flatten)]
        flags: Flags,
    },
    /// List the accounts on a shortest path. There are none if its ends are in different rings.
    Path {
        /// The account that it begins with.
        start: String,
        /// The account that it ends with.
        #[arg(required_unless_present = "to_flagged")]
        end: Option<String>,
        /// End with the nearest flagged account.
        #[arg(long, conflicts_with = "end")]
        to_flagged: bool,
        #[command(flatten)]
        flags: Flags,
    },
    /// Print or post alerts about the rings of flagged accounts, as they become final.
    Alerts(alerts::Alerts),
    /// Write one ring's members, flags and links as a JSON document, to file with a freeze.
    Evidence(evidence::Evidence),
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
    /// The cluster's, if the rows have kinds.
    ids: Ids,
    /// Once anything has been printed, the epoch of that.
    epoch: Option<u64>,
    /// The header, until it has been printed.
    header: Option<&'static str>,
    /// Whether CSV has the column `muted`, after those of the kinds.
    has_muted: bool,
    json: bool,
}

/// A row to print.
trait Line: Serialize {
    /// In CSV, each kind has a column of its own.
    fn take_kinds(&mut self) -> Option<Kinds> {
        None
    }

    fn take_muted(&mut self) -> Option<Muted> {
        None
    }

    /// CSV has a column for what JSON may leave out.
    fn fill_columns(&mut self) {}
}

#[derive(Serialize)]
struct Step {
    account: String,
}

impl Line for Step {}
impl Line for Hub<String> {}

impl Line for Link<String> {
    fn fill_columns(&mut self) {
        self.keys.get_or_insert(0);
    }
}

impl Line for Account<String> {
    fn take_kinds(&mut self) -> Option<Kinds> {
        Some(std::mem::take(&mut self.kinds))
    }

    fn take_muted(&mut self) -> Option<Muted> {
        self.muted.take()
    }
}

impl Line for Ring<String> {
    fn take_kinds(&mut self) -> Option<Kinds> {
        Some(std::mem::take(&mut self.kinds))
    }
}

impl Reads {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Lookup { accounts, assuming, allow_id, flags } => {
                let printer =
                    Printer::new(flags, "account,ring,size,flagged")?.with_kinds().await?;
                let mut printer = Printer { has_muted: true, ..printer };
                let (links, are_numbers) = (assuming.as_chunks().0, printer.ids.are_numbers());
                match accounts.is_empty() {
                    true => {
                        printer.look_up(ids_of_standard_input(are_numbers), links, &allow_id).await
                    }
                    false => printer.look_up(accounts.into_iter().map(Ok), links, &allow_id).await,
                }
            }
            Self::Rings { min_size, max_size, flagged, limit, flags } => {
                let mut printer = Printer::new(flags, "ring,size,flagged")?.with_kinds().await?;
                let sizes = min_size..=max_size.unwrap_or(u64::MAX);
                let rings = printer.rings();
                let pages = if flagged { rings.flagged(sizes) } else { rings.largest(sizes) };
                printer.pages(pages, limit).await
            }
            Self::Hubs { flags } => {
                let mut printer = Printer::new(flags, "account,degree,connects")?;
                let hubs = printer.rings().hubs().await?;
                printer.page(hubs)
            }
            Self::Links { account, ring, flags } => {
                let mut printer = Printer::new(flags, "from,to,sum,until,keys")?;
                let rings = printer.rings();
                let pages = if ring { rings.ring_links(account) } else { rings.links(account) };
                printer.pages(pages, usize::MAX).await
            }
            Self::Path { start, end, flags, .. } => {
                let mut printer = Printer::new(flags, "account")?;
                let mut path = match end {
                    Some(end) => printer.rings().path(start, end).await?,
                    None => printer.rings().path_to_flagged(start).await?,
                };
                let steps = path.found.take().into_iter().flatten();
                printer.rows(&path, steps.map(|account| Step { account }))
            }
            Self::Alerts(alerts) => alerts.run().await,
            Self::Evidence(evidence) => evidence.run().await,
        }
    }
}

/// The spaces around a number are dropped. Those around a text id are a part of it.
fn ids_of_standard_input(are_numbers: bool) -> impl Iterator<Item = Result<String>> {
    let parse = move |(number, line): (u64, io::Result<String>)| {
        let line = line.with_context(|| format!("cannot read line {number} as UTF-8"))?;
        let mut text = line.trim_start_matches('\u{feff}');
        if are_numbers {
            text = text.trim();
            let is_id = text.is_empty() || text.parse::<u64>().is_ok();
            ensure!(is_id, "line {number}: `{text}` is not an account's id");
        }
        Ok((!text.is_empty()).then(|| text.to_owned()))
    };
    (1..)
        .zip(io::BufRead::lines(io::BufReader::new(io::stdin())))
        .map(parse)
        .filter_map(Result::transpose)
}

impl Printer {
    fn new(Flags { epoch, target, json }: Flags, header: &'static str) -> Result<Self> {
        let (client, header) = (target.client()?, Some(header));
        Ok(Self { client, ids: Ids::Numbers, epoch, header, has_muted: false, json })
    }

    async fn with_kinds(self) -> Result<Self> {
        Ok(Self { ids: tidewater::ids_of(&self.client).await?, ..self })
    }

    fn rings(&self) -> Rings<String> {
        self.client.rings(self.epoch).with_text_ids()
    }

    async fn look_up(
        &mut self,
        mut ids: impl Iterator<Item = Result<String>>,
        assuming: &[[String; 2]],
        allowed_ids: &[String],
    ) -> Result<()> {
        loop {
            let some: Vec<String> = ids.by_ref().take(IDS_AT_A_TIME).collect::<Result<_>>()?;
            self.page(
                self.rings().allowing_ids(allowed_ids).lookup_assuming(&some, assuming).await?,
            )?;
            if some.len() < IDS_AT_A_TIME {
                return Ok(());
            }
        }
    }

    async fn pages<T>(&mut self, mut pages: Pages<T>, mut left: usize) -> Result<()>
    where
        T: Line + DeserializeOwned,
    {
        while left > 0
            && let Some(page) = pages.next(left).await?
        {
            left = left.saturating_sub(page.found.len());
            self.page(page)?;
        }
        if pages.next(1).await?.is_some_and(|page| !page.found.is_empty()) {
            eprintln!("note: there are more; raise --limit to list them");
        }
        Ok(())
    }

    fn page(&mut self, mut page: Read<Vec<impl Line>>) -> Result<()> {
        let rows = std::mem::take(&mut page.found);
        self.rows(&page, rows)
    }

    fn rows<T>(&mut self, read: &Read<T>, rows: impl IntoIterator<Item: Line>) -> Result<()> {
        #[derive(Serialize)]
        struct Line<'a, R> {
            epoch: u64,
            closed_at: Option<&'a str>,
            #[serde(skip_serializing_if = "std::ops::Not::not")]
            hypothetical: bool,
            #[serde(flatten)]
            row: R,
        }
        let (epoch, closed_at, mut text) = (read.epoch, read.closed_at.as_deref(), Vec::new());
        let hypothetical = read.hypothetical;
        self.epoch = Some(epoch);
        if self.json {
            for row in rows {
                serde_json::to_writer(&mut text, &Line { epoch, closed_at, hypothetical, row })?;
                text.push(b'\n');
            }
        } else {
            if let Some(header) = self.header.take() {
                let when = closed_at.map_or(String::new(), |at| format!(", which closed at {at}"));
                let as_if = if hypothetical { ", as if those links existed" } else { "" };
                eprintln!("As of epoch {epoch}{when}{as_if}:");
                let kinds = String::from_iter(self.ids.kinds().iter().flat_map(|it| [",", it]));
                writeln!(text, "{header}{kinds}{}", if self.has_muted { ",muted" } else { "" })?;
            }
            let mut csv = csv::WriterBuilder::new().has_headers(false).from_writer(&mut text);
            for mut row in rows {
                let counts = row.take_kinds().unwrap_or_default();
                let counts = self.ids.kinds().iter().map(|it| counts.get(it).unwrap_or(&0));
                let muted = Vec::from_iter(self.has_muted.then(|| row.take_muted()));
                row.fill_columns();
                csv.serialize((row, Vec::from_iter(counts), muted))?;
            }
        }
        Ok(io::stdout().write_all(&text)?)
    }
}
