//! Downloading one whole output. Its rows come in no order, so a download that breaks off starts again.

use std::io::{self, Write};

use reqwest::Response;
use tokio::time::timeout;

use crate::call::{Call, Kind, has_marked_end, header};
use crate::error::Error;
use crate::failover::persist;
use crate::history::Position;
use crate::nodes::Nodes;
use crate::timings::EXPORT_SILENCE;

/// So many downloads in a row may break off.
const ATTEMPTS: usize = 5;

/// How an export is encoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// CSV with a header.
    Csv,
    /// An Arrow IPC stream.
    Arrow,
}

/// An export that has been written whole.
#[derive(Debug)]
pub struct Exported<W> {
    /// The epoch that it is of.
    pub position: Position,
    /// When that epoch closed, in RFC 3339.
    pub closed_at: Option<String>,
    /// What it was written to.
    pub output: W,
}

/// Where the output called `name` is read.
pub(crate) fn path_of(nodes: &Nodes, name: &str) -> String {
    let mut url = nodes.any_url();
    url.path_segments_mut().expect("it is an HTTP address").clear().extend(["v1", "outputs", name]);
    url.path().to_owned()
}

pub(crate) async fn export<W: Write>(
    nodes: &Nodes,
    (name, epoch, format): (&str, Option<u64>, Format),
    mut create: impl FnMut() -> io::Result<W>,
) -> Result<Exported<W>, Error> {
    let query = epoch.map_or(String::new(), |epoch| format!("?epoch={epoch}"));
    let accept = match format {
        Format::Csv => "text/csv",
        Format::Arrow => "application/vnd.apache.arrow.stream",
    };
    let call =
        Call { path: format!("{}{query}", path_of(nodes, name)), kind: Kind::Stream { accept } };
    for _ in 0..ATTEMPTS {
        let mut response = persist(nodes, &call).await.map_err(|it| it.error)?.response;
        let text = |name| header(&response, name).map(str::to_owned);
        let epoch = text("tidewater-epoch").and_then(|it| it.parse().ok());
        let (position, closed_at) =
            (epoch.zip(text("tidewater-chain")), text("tidewater-closed-at"));
        let Some((epoch, chain)) = position.filter(|_| has_marked_end(&response)) else {
            return Err(Error::BadReply("the export does not show its epoch, or its end".into()));
        };
        let mut output = create()?;
        if copy(&mut response, &mut output).await? {
            return Ok(Exported { position: Position { epoch, chain }, closed_at, output });
        }
        nodes.pass_over(nodes.preferred());
    }
    let last =
        format!("the export broke off {ATTEMPTS} times; its epoch may not be held long enough");
    Err(Error::Unavailable { stall_timeout: nodes.stall_timeout, last })
}

/// Returns whether the body came whole.
async fn copy(response: &mut Response, output: &mut impl Write) -> io::Result<bool> {
    while let Ok(Ok(chunk)) = timeout(EXPORT_SILENCE, response.chunk()).await {
        let Some(chunk) = chunk else { return output.flush().map(|()| true) };
        output.write_all(&chunk)?;
    }
    Ok(false)
}
