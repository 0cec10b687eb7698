//! `export`: writes one whole output to a file, which appears only once it is complete.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use arrow_buffer::Buffer;
use arrow_ipc::reader::StreamDecoder;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;

use super::signals::on_stop_signal;
use crate::client::{Exported, Format};
use crate::progress_bar::progress_bar;
use crate::target::Target;

#[derive(clap::Args)]
pub struct Export {
    /// The output. The rings job has `rings`, `links`, `sightings`, `keyed_links`, `keyed_horizons`, `flags`,
    /// `ignored` and `hub_limits`
    name: String,
    /// An announced epoch [default: the latest]
    #[arg(long)]
    epoch: Option<u64>,
    /// The file to write or replace, whose name ends in .csv or .parquet
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    target: Target,
    /// Print the result as one line of JSON
    #[arg(long)]
    json: bool,
}

/// Turns an Arrow IPC stream into Parquet as it is written, holding one row group at a time.
struct Parquet<'a> {
    file: &'a File,
    decoder: StreamDecoder,
    writer: Option<ArrowWriter<&'a File>>,
}

impl Export {
    pub(super) async fn run(self) -> Result<()> {
        let (stop, stopped) = tokio::sync::oneshot::channel();
        tokio::task::spawn_blocking(|| on_stop_signal(|| _ = stop.send(()))).await??;
        tokio::select! {
            result = self.export() => result,
            // To return, and not just die, deletes the unfinished file.
            _ = stopped => bail!("interrupted; {} is unchanged", self.out.display()),
        }
    }

    async fn export(&self) -> Result<()> {
        let (client, format, out) =
            (self.target.client()?, format_of(&self.out)?, self.out.display());
        let failed = || format!("cannot write {out}");
        let folder = std::path::absolute(&self.out)?.with_file_name("");
        let file =
            tempfile::Builder::new().prefix(".export-").make_in(folder, |it| File::create_new(it));
        let (file, bar) = (file.with_context(failed)?, progress_bar("Exporting", None));
        bar.enable_steady_tick(std::time::Duration::from_millis(200));
        let emptied = || {
            let mut file = file.as_file();
            file.set_len(0).and_then(|()| file.rewind()).map(|()| file)
        };
        let Exported { position, closed_at, .. } = match format {
            Format::Csv => client.export(&self.name, self.epoch, format, emptied).await?,
            Format::Arrow => {
                let create = || emptied().map(Parquet::new);
                let Exported { position, closed_at, output } =
                    client.export(&self.name, self.epoch, format, create).await?;
                Exported { position, closed_at, output: output.finish().with_context(failed)? }
            }
        };
        file.as_file().sync_all().with_context(failed)?;
        let bytes = file.persist(&self.out).with_context(failed)?.metadata()?.len();
        drop(bar);
        let (name, epoch, chain) = (&self.name, position.epoch, position.chain);
        if self.json {
            let line = serde_json::json!({
                "cluster": client.cluster(), "epoch": epoch, "chain": chain, "closed_at": closed_at,
                "bytes": bytes,
            });
            println!("{line}");
        } else {
            println!("Wrote {name} as of epoch {epoch} to {out}: {}.", bytesize::ByteSize(bytes));
        }
        Ok(())
    }
}

/// The format to download in.
fn format_of(out: &Path) -> Result<Format> {
    match out.extension().map(|it| it.to_ascii_lowercase()) {
        _ if out.to_string_lossy().contains("://") => bail!("--out must be a file, and not a URL"),
        Some(extension) if extension == "csv" => Ok(Format::Csv),
        Some(extension) if extension == "parquet" => Ok(Format::Arrow),
        _ => bail!("--out must end in .csv or .parquet"),
    }
}

impl<'a> Parquet<'a> {
    fn new(file: &'a File) -> Self {
        Self { file, decoder: StreamDecoder::new(), writer: None }
    }

    fn writer(&mut self) -> io::Result<&mut ArrowWriter<&'a File>> {
        if self.writer.is_none() {
            let schema = self.decoder.schema().ok_or(io::ErrorKind::UnexpectedEof)?;
            // Ids seldom repeat, so a dictionary would only cost time.
            let properties = WriterProperties::builder().set_dictionary_enabled(false);
            let properties = properties.set_compression(Compression::SNAPPY).build();
            self.writer = Some(ArrowWriter::try_new(self.file, schema, Some(properties))?);
        }
        Ok(self.writer.as_mut().expect("it has been made"))
    }

    fn finish(mut self) -> Result<&'a File> {
        self.decoder.finish()?;
        self.writer()?.finish()?;
        Ok(self.file)
    }
}

impl Write for Parquet<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut unread = Buffer::from(bytes);
        while let Some(table) = self.decoder.decode(&mut unread).map_err(io::Error::other)? {
            self.writer()?.write(&table)?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
