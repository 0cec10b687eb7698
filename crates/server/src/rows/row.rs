//! What a job implements so that clients can send its records as rows.

use borsh::BorshSerialize;
use tidewater_dataflow::Impact;
use tidewater_ledger::Timestamp;

/// A record that clients can send as a row of CSV or Arrow.
///
/// ```
/// use tidewater_server::{Fields, Invalid, Row};
///
/// #[derive(borsh::BorshSerialize)]
/// struct Payment { payer: u64, cents: i64 }
///
/// impl Row for Payment {
///     const COLUMNS: &[&str] = &["payer", "cents"];
///
///     fn read(row: &mut impl Fields) -> Result<Payment, Invalid> {
///         match (row.u64()?, row.i64()?) {
///             (_, 0) => Err(Invalid::new("must not be zero")),
///             (payer, cents) => Ok(Payment { payer, cents }),
///         }
///     }
/// }
/// ```
pub trait Row: BorshSerialize + Sized + 'static {
    /// The names of the columns. A batch must have these, in any order, and its others are ignored.
    const COLUMNS: &'static [&'static str];

    /// Whether each row sets a value, in its last column, for the key in its others, and 0 takes the value
    /// away. `load` then sends only a key's last row, and expects an output of the input's name and columns.
    const IS_SETTING: bool = false;

    /// Reads the fields in the order of [`Row::COLUMNS`]. An error is blamed on the last one read.
    fn read(row: &mut impl Fields) -> Result<Self, Invalid>;

    /// What the row can do to the job's memory. Rows that only free some are taken even by a cluster that is full.
    fn impact(&self) -> Impact {
        Impact::ADDS
    }

    /// For a row that is a change: how many times it adds the rest of itself, or removes it if
    /// negative. Implement this together with [`Row::with_delta`], so that the test kit can sum rows.
    fn delta(&self) -> Option<i64> {
        None
    }

    /// The same change with another delta, if the row can hold that.
    fn with_delta(&self, _delta: i64) -> Option<Self> {
        None
    }
}

/// The fields of one row. Each call takes the next column.
pub trait Fields {
    /// A whole number from 0 to 2⁶⁴ − 1.
    fn u64(&mut self) -> Result<u64, Invalid>;
    /// A whole number from 0 to 2¹²⁸ − 1.
    fn u128(&mut self) -> Result<u128, Invalid> {
        self.u64().map(u128::from)
    }
    /// A whole number, with or without a sign.
    fn i64(&mut self) -> Result<i64, Invalid>;
    /// Any number.
    fn f64(&mut self) -> Result<f64, Invalid>;
    /// Text.
    fn str(&mut self) -> Result<&str, Invalid>;
    /// Text that names something, or a whole number as its digits. Unless the sender vouches for it, it is
    /// refused if it is a missing value, such as `\N`, or a rounded number.
    fn id(&mut self) -> Result<String, Invalid> {
        self.str().map(str::to_owned)
    }
    /// `true` or `false`. In any case, and `t`, `f`, `1` and `0` too.
    fn bool(&mut self) -> Result<bool, Invalid>;
    /// A timestamp, or RFC 3339 with a `T` or a space. With no zone it is in UTC. It is rounded up to a
    /// millisecond, and kept within the years 0 to 9999, which `-infinity` and `infinity` stand for.
    fn time(&mut self) -> Result<Timestamp, Invalid>;
    /// Nothing if the field is null or empty, and otherwise what `read` makes of it.
    fn unless_blank<T>(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<T, Invalid>,
    ) -> Result<Option<T>, Invalid> {
        read(self).map(Some)
    }
    /// Passes over so many fields, whatever they hold.
    fn skip(&mut self, _fields: usize) {}
    /// The kinds that the cluster's [ids](super::Ids) have. This takes no column.
    fn kinds(&self) -> &[String];
}

/// Why a field cannot be accepted.
#[derive(Debug)]
pub struct Invalid(pub(super) String);

impl Invalid {
    /// `why` follows the row and column in the client's error, as in "must not be zero".
    pub fn new(why: impl Into<String>) -> Invalid {
        Invalid(why.into())
    }
}
