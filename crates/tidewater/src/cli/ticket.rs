//! `ticket`: lets a copy of the folder that `init` wrote form the cluster, on another machine.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use tidewater_server::{Config, forming_ticket};

use crate::formation::ensure_no_unfinished_salvage;
use crate::permit::Permit;

#[derive(clap::Args)]
pub struct Ticket {
    /// The very folder that `init` wrote
    dir: PathBuf,
    /// The id of node 0's empty data folder, which `form` prints when it is run on a copy
    #[arg(value_name = "FOLDER_ID")]
    folder: String,
    /// Print the result as one line of JSON
    #[arg(long)]
    json: bool,
}

impl Ticket {
    pub(super) fn run(self) -> Result<()> {
        let (config, folder) = (Config::load(&self.dir.join("cluster.toml"))?, self.folder);
        ensure!(
            u64::from_str_radix(&folder, 16).is_ok_and(|id| format!("{id:016x}") == folder),
            "`{folder}` is not a folder's id; give the 16 hexadecimal digits that `form` printed"
        );
        ensure_no_unfinished_salvage(&config)?;
        Permit::read(&config).spend_on(&folder)?;
        let ticket = forming_ticket(&config, &folder);
        match self.json {
            true => println!("{}", serde_json::json!({ "ticket": ticket })),
            false => println!("{ticket}"),
        }
        Ok(())
    }
}
