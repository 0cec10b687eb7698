//! Saying what is wrong with a row.

use std::{fmt, io};

use super::quoting::visible;

/// What is wrong with a body, and where.
#[derive(Debug)]
pub struct Malformed {
    /// Counted from 1, without the header.
    pub(crate) row: Option<u64>,
    /// Counted from 1, with the header. Only CSV and JSON have lines.
    pub(crate) line: Option<u64>,
    pub(crate) column: Option<&'static str>,
    pub(super) why: String,
    pub(super) is_doubt: bool,
}

impl Malformed {
    /// A fault that has no place yet.
    pub fn new(why: impl Into<String>) -> Malformed {
        Malformed { row: None, line: None, column: None, why: why.into(), is_doubt: false }
    }

    pub(super) fn doubt(why: String) -> Malformed {
        Malformed { is_doubt: true, ..Malformed::new(why) }
    }

    /// Whether the row is valid, and is refused only until the user vouches for it.
    pub fn is_doubt(&self) -> bool {
        self.is_doubt
    }

    /// The same fault, in this row, counted from 1.
    #[must_use]
    pub fn in_row(self, row: u64) -> Malformed {
        Malformed { row: Some(row), ..self }
    }

    /// The same fault, in this line, counted from 1.
    #[must_use]
    pub fn in_line(self, line: u64) -> Malformed {
        Malformed { line: Some(line), ..self }
    }
}

impl std::error::Error for Malformed {}

impl From<io::Error> for Malformed {
    fn from(error: io::Error) -> Malformed {
        Malformed::new(format!("cannot be read: {error}"))
    }
}

impl fmt::Display for Malformed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row = self.row.map(|row| format!("row {row}"));
        let line = self.line.map(|line| format!("line {line}"));
        let column = self.column.map(|column| format!("column `{column}`"));
        let place: Vec<String> = [row, line, column].into_iter().flatten().collect();
        let colon = if place.is_empty() { "" } else { ": " };
        write!(f, "{}{colon}{}", place.join(", "), visible(&self.why))
    }
}
