//! The name of a zone, as it is written in `cluster.toml` and on the command line.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const LONGEST_NAME: usize = 64;

/// A set of nodes that may fail together, such as an availability zone or a rack.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Zone(String);

impl FromStr for Zone {
    type Err = String;

    fn from_str(text: &str) -> Result<Zone, String> {
        let is_plain = |it: char| it.is_alphanumeric() || "-_.".contains(it);
        match (1..=LONGEST_NAME).contains(&text.chars().count()) && text.chars().all(is_plain) {
            true => Ok(Zone(text.to_owned())),
            false => Err(format!(
                "{text:?} is no zone's name: use 1 to {LONGEST_NAME} letters, digits, `-`, `_` or `.`"
            )),
        }
    }
}

impl fmt::Display for Zone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}
