//! The options that load a table with a key.

use anyhow::{Result, ensure};

use crate::client::Client;
use crate::load::{Columns, Era, KEYED_LINKS, Keying, Source, Versions, claim_key};

#[derive(clap::Args)]
#[command(next_help_heading = "Keys")]
pub struct KeyOptions {
    /// The columns that identify a row. Each key keeps only its latest link, so files may overlap
    #[arg(long, value_name = "NAME,…", value_delimiter = ',', requires = "source", conflicts_with_all = ["link", "abandon"])]
    key: Vec<String>,
    /// A name for the table that the files are of. The keys of two sources never meet
    #[arg(long, value_name = "NAME", requires = "key")]
    source: Option<String>,
    /// A column of whole numbers, of which a key's greatest wins [default: the last row of the last load wins]
    #[arg(long, value_name = "NAME", requires = "key")]
    version: Option<String>,
    /// The files are the whole table, so remove the source's other keys
    #[arg(long, requires = "key", conflicts_with = "version")]
    pub replace: bool,
}

impl KeyOptions {
    /// The input to load into, given the one that was `chosen`.
    pub fn input<'a>(&self, chosen: Option<&'a str>) -> Result<Option<&'a str>> {
        if self.key.is_empty() {
            return Ok(chosen);
        }
        ensure!(
            chosen.is_none_or(|it| it == KEYED_LINKS),
            "rows with a `--key` go to `{KEYED_LINKS}`, so leave out `--input`"
        );
        Ok(Some(KEYED_LINKS))
    }

    /// Comes once the files have been checked, and before any of their `rows` is sent.
    pub async fn begin(&self, client: &Client, columns: &Columns, rows: u64) -> Result<()> {
        let Some((source, keying)) = self.source.as_ref().zip(columns.keying.as_ref()) else {
            return Ok(());
        };
        ensure!(
            rows > 0 || !self.replace,
            "nothing was sent, because the files have no rows, as after a failed export, and `--replace` would \
             remove every key; if you mean that, give one row whose `op` is `delete`"
        );
        claim_key(client, source, &self.key, self.replace).await?;
        keying.times.claim(client, (KEYED_LINKS, source), self.replace).await
    }

    /// Has these files read as the options say.
    pub async fn apply(
        &self,
        client: &Client,
        columns: &mut Columns,
        files: &[Source],
    ) -> Result<()> {
        let Some(source) = &self.source else { return Ok(()) };
        let key = columns.read_as_keyed(&self.key)?;
        let version = match &self.version {
            Some(name) => {
                Era::refuse_any(client, KEYED_LINKS, source).await?;
                Versions::Column(columns.want(name))
            }
            None => {
                columns.refuse(
                    "version",
                    "its rows would count in their order; give `--version version`",
                );
                let files = files.iter().map(|it| it.path.clone()).collect();
                Versions::InOrder(Era::next(client, KEYED_LINKS, source).await?, files)
            }
        };
        columns.keying = Some(Keying::new(source, key, version)?);
        Ok(())
    }
}
