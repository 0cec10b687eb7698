//! `tidewater generate`: a workload file on standard output.

use std::io::Write;

use anyhow::Result;
use rayon::prelude::*;
use tidewater::progress_bar;
use tidewater_workload::Part;

use super::feed::file;
use super::recipe::RecipeFlags;

/// Rows that one thread makes and formats at a time.
const PIECE_ROWS: u64 = 100_000;

#[derive(clap::Args)]
pub struct Generate {
    /// Write only share I of K, counted from 0. The K files together hold the whole workload.
    #[arg(long, value_name = "I/K", default_value_t = Part::WHOLE)]
    part: Part,
    /// Add a first line `begin` and a last line `end`, which still mark the end if the rows are filtered.
    #[arg(long)]
    framed: bool,
    #[command(flatten)]
    recipe: RecipeFlags,
}

impl Generate {
    pub fn run(self) -> Result<()> {
        let workload = self.recipe.workload()?;
        let pieces_of = |epoch| workload.pieces(epoch, self.part, PIECE_ROWS);
        let progress = progress_bar("writing the initial graph", Some(pieces_of(0).len() as u64));
        let mut output = std::io::stdout().lock();
        if self.framed {
            writeln!(output, "{}", file::BEGIN)?;
        }
        writeln!(output, "{}", file::COLUMNS.join(","))?;
        for epoch in 0..=self.recipe.epochs {
            for pieces in pieces_of(epoch).chunks(rayon::current_num_threads()) {
                let format = |&piece| file::format(epoch, &workload.changes(epoch, piece));
                let texts: Vec<_> = pieces.par_iter().map(format).collect();
                texts.iter().try_for_each(|text| output.write_all(text))?;
                progress.inc(pieces.len() as u64);
            }
            progress.finish_and_clear();
        }
        output.write_all(&file::format(self.recipe.epochs, &[file::END_ROW]))?;
        if self.framed {
            writeln!(output, "{}", tidewater::rows::END)?;
        }
        Ok(output.flush()?)
    }
}
