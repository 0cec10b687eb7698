//! Which release's rules read a row.

/// The connector must make the same batch of a round whenever it sends that again. So a round is read by the rules
/// of the release that began it, right or wrong.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Edition {
    /// Those of 0.6.
    First,
    /// Today's.
    #[default]
    Current,
}
