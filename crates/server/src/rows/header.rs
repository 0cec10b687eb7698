//! Finding the columns that are wanted among those that a header names.
//!
//! Names match whatever their order, their case and the spaces around them. Other columns are ignored,
//! unless that would change what the rows mean.

use super::malformed::Malformed;
use super::meaning::{OtherColumn, Vouched};
use super::quoting::excerpt;

/// The columns to look for.
#[derive(Clone)]
pub struct Wanted {
    /// In the order in which a row is read.
    pub columns: Vec<WantedColumn>,
    /// Names that may not be ignored, each with the reason.
    pub refused: Vec<(String, String)>,
    /// In CSV, what may stand before a quote inside a quoted field, besides another quote.
    pub escape: Option<u8>,
}

/// One column to look for.
#[derive(Clone)]
pub struct WantedColumn {
    /// It may have any one of these names.
    pub names: Vec<String>,
    /// Whether a header may lack it.
    pub is_optional: bool,
}

/// Where a header has the wanted columns.
#[derive(Clone, Default)]
pub struct Header {
    /// All that it names, without the spaces around them.
    pub names: Vec<String>,
    /// For each wanted column, its place among those.
    pub positions: Vec<Option<usize>>,
}

impl Wanted {
    /// Just these columns. A column `epoch` is refused, unless it is one of them.
    pub fn named(columns: &[&str]) -> Self {
        let column = |&name: &&str| WantedColumn { names: vec![name.into()], is_optional: false };
        let why = "its rows would not join those epochs; feed a workload with `replay`, or leave the \
                   column out";
        Self {
            columns: columns.iter().map(column).collect(),
            refused: vec![("epoch".into(), why.into())],
            escape: None,
        }
    }

    /// Refuses none of the columns that the user has vouched for.
    #[must_use]
    pub fn allowing(mut self, vouched: &Vouched) -> Self {
        self.refused.retain(|(name, _)| !vouched.has_column(name));
        self
    }

    /// Looks for the columns among these `names`.
    pub fn find<'a>(&self, names: impl Iterator<Item = &'a [u8]>) -> Result<Header, Malformed> {
        let names = Vec::from_iter(names);
        self.find_if_all(&names)?.ok_or_else(|| self.are_not_in(&names.join(&b',')))
    }

    /// The same, but `None` if a column is missing.
    pub(super) fn find_if_all(&self, names: &[&[u8]]) -> Result<Option<Header>, Malformed> {
        let names =
            names.iter().map(|name| String::from_utf8_lossy(name.trim_ascii()).into_owned());
        let mut header = Header { names: names.collect(), positions: Vec::new() };
        for column in &self.columns {
            let mut places =
                (0..header.names.len()).filter(|&at| self.is_name_of(column, &header.names[at]));
            match (places.next(), places.next()) {
                (None, _) if !column.is_optional => return Ok(None),
                (Some(first), Some(second)) => {
                    return Err(Malformed::new(format!(
                        "the header has both `{}` and `{}`, and only one can be the column `{}`",
                        excerpt(header.names[first].as_bytes()),
                        excerpt(header.names[second].as_bytes()),
                        column.names[0]
                    )));
                }
                (place, _) => header.positions.push(place),
            }
        }
        let is_ignored = |name: &str| header.ignored().any(|it| it.eq_ignore_ascii_case(name));
        self.refuse_any(is_ignored)?;
        Ok(header.positions.iter().any(Option::is_some).then_some(header))
    }

    /// Fails if a column that may not be ignored is.
    pub(super) fn refuse_any(&self, is_ignored: impl Fn(&str) -> bool) -> Result<(), Malformed> {
        match self.refused.iter().find(|(name, _)| is_ignored(name)) {
            Some((name, why)) => {
                Err(Malformed::new(format!("it has a column `{name}`, but {why}")))
            }
            None => Ok(()),
        }
    }

    /// Case matters only between columns whose names differ in nothing else.
    fn is_name_of(&self, column: &WantedColumn, name: &String) -> bool {
        column.names.contains(name)
            || (column.names.iter().any(|it| it.eq_ignore_ascii_case(name))
                && !self.columns.iter().any(|other| other.names.contains(name)))
    }

    pub(super) fn are_not_in(&self, header: &[u8]) -> Malformed {
        let needed = self.columns.iter().filter(|it| !it.is_optional).map(|it| &*it.names[0]);
        let (needed, header) = (Vec::from_iter(needed).join(","), excerpt(header));
        Malformed::new(format!("the header must name the columns `{needed}`, not `{header}`"))
    }
}

impl Header {
    /// The named columns that are not wanted.
    pub fn ignored(&self) -> impl Iterator<Item = &str> {
        let names = self.names.iter().enumerate();
        names
            .filter(|(at, name)| !name.is_empty() && !self.positions.contains(&Some(*at)))
            .map(|it| &**it.1)
    }

    /// Those that the user has not vouched for, each with its place.
    pub fn others(&self, vouched: &Vouched) -> Vec<(usize, OtherColumn)> {
        let places = (0..self.names.len())
            .filter(|&at| !self.names[at].is_empty() && !self.positions.contains(&Some(at)));
        places.filter_map(|at| Some((at, OtherColumn::new(&self.names[at], vouched)?))).collect()
    }
}
