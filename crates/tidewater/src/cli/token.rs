//! `token`: adds, revokes and lists a running cluster's tokens.

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tidewater_server::durable;

use crate::Target;
use crate::client::{self, Rights};
use crate::output::unless_reader_left;

#[derive(clap::Subcommand)]
pub enum Token {
    /// Add a token, and print its secret. Any token can read announcements, the status and the metrics
    Add(Add),
    /// Revoke a token on every node, and end its open streams. This takes 5 s
    Revoke {
        /// Its name. Those that `init` made are called read, write and admin
        name: String,
        #[command(flatten)]
        target: Target,
    },
    /// Give producers to a token, so that it can take over from the one that has sent as them
    HandOver {
        /// The token's name
        name: String,
        /// The producers' names
        #[arg(required = true)]
        producers: Vec<String>,
        /// The input that they send to
        #[arg(long)]
        input: String,
        #[command(flatten)]
        target: Target,
    },
    /// List the tokens, with what each allows
    List {
        #[command(flatten)]
        target: Target,
        /// Print each as a line of JSON
        #[arg(long)]
        json: bool,
    },
}

#[derive(clap::Args)]
pub struct Add {
    /// What the audit log will call it, such as checkout
    name: String,
    /// Allow reading the job's results
    #[arg(long)]
    read: bool,
    /// Allow sending to these inputs
    #[arg(long, value_name = "INPUT,…", value_delimiter = ',')]
    send: Vec<String>,
    /// Allow closing epochs
    #[arg(long)]
    close: bool,
    /// Allow everything
    #[arg(long)]
    admin: bool,
    /// Write the secret to this new file, which only you can read, and do not print it
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    target: Target,
}

impl Token {
    pub(super) async fn run(self) -> Result<()> {
        match self {
            Token::Add(add) => add.run().await?,
            Token::Revoke { name, target } => {
                target.client()?.tokens().revoke(&name).await?;
                println!("Revoked {name}.");
            }
            Token::HandOver { name, producers, input, target } => {
                let tokens = target.client()?.tokens();
                for producer in producers {
                    tokens.hand_over(&name, &input, &producer).await?;
                    println!("{producer} belongs to {name}.");
                }
            }
            Token::List { target, json } => {
                for token in target.client()?.tokens().list().await? {
                    let line = if json { serde_json::to_string(&token)? } else { describe(token) };
                    unless_reader_left(writeln!(io::stdout(), "{line}").map_err(Into::into))?;
                }
            }
        }
        Ok(())
    }
}

impl Add {
    async fn run(self) -> Result<()> {
        let Add { name, read, send, close, admin, out, target } = self;
        if let Some(path) = &out {
            ensure!(!path.exists(), "{} already exists; choose another file", path.display());
        }
        let rights = Rights { read, send, close, admin };
        let secret = target.client()?.tokens().add(&name, &rights).await?;
        match out {
            Some(path) => durable::write_private(&path, &format!("{secret}\n")),
            None => writeln!(io::stdout(), "{secret}").map_err(Into::into),
        }
        .with_context(|| format!("{name} was added, but its secret is lost, so revoke it"))
    }
}

fn describe(token: client::Token) -> String {
    let Rights { read, send, close, admin } = token.rights;
    let sending = format!("send {}", send.join(","));
    let held = [(read, "read"), (!send.is_empty(), &sending), (close, "close")]
        .into_iter()
        .filter(|it| it.0);
    let rights = match Vec::from_iter(held.map(|it| it.1)).join(", ") {
        _ if admin => "admin".into(),
        none if none.is_empty() => "status only".into(),
        some => some,
    };
    let deed = |what, it: Option<_>| it.map(|(at, by)| format!("{what} {at} by {by}"));
    let standing = deed("REVOKED", token.revoked_at.zip(token.revoked_by))
        .or(deed("added", token.added_at.zip(token.added_by)));
    format!("{}: {rights} ({})", token.name, standing.as_deref().unwrap_or("in cluster.toml"))
}
