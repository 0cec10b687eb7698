//! Declaring an input's rows in one line.

use crate::{Fields, Invalid};

/// Declares a struct whose fields are the columns of an input, and makes it a [`Row`](crate::Row).
///
/// ```
/// tidewater::row! {
///     /// Sent as CSV with the header `payer,shop,cents`, or as Arrow with those columns.
///     pub struct Payment { payer: u64, shop: String, cents: i32 }
/// }
/// ```
///
/// Each field is a [`Column`], and a value that does not fit its type refuses the whole batch.
/// To check more than that, implement `Row` by hand.
///
/// An integer field called `delta` makes each row a change, which adds the rest of the row that many
/// times, or removes it if negative.
#[macro_export]
macro_rules! row {
    ($(#[$about:meta])* $visibility:vis struct $name:ident { $($field:ident: $kind:ty),+ $(,)? }) => {
        $(#[$about])*
        #[derive(Clone, Debug, PartialEq, $crate::BorshSerialize, $crate::BorshDeserialize)]
        #[borsh(crate = "tidewater::borsh")]
        $visibility struct $name {
            $(#[doc = concat!("The column `", stringify!($field), "`.")] pub $field: $kind),+
        }

        impl $crate::Row for $name {
            const COLUMNS: &'static [&'static str] = &[$(stringify!($field)),+];

            fn read(row: &mut impl $crate::Fields) -> Result<Self, $crate::Invalid> {
                Ok(Self { $($field: $crate::Column::read(row)?),+ })
            }

            $($crate::row!(@change $field);)+
        }
    };
    (@change delta) => {
        fn delta(&self) -> Option<i64> {
            $crate::Column::to_delta(&self.delta)
        }

        fn with_delta(&self, delta: i64) -> Option<Self> {
            let mut row = self.clone();
            row.delta = $crate::Column::from_delta(delta)?;
            Some(row)
        }
    };
    (@change $other:ident) => {};
}

/// A type that one column can hold: an integer of up to 64 bits, `f64` or `String`.
pub trait Column: Sized {
    /// Takes the row's next field.
    fn read(row: &mut impl Fields) -> Result<Self, Invalid>;

    /// This value as a row's [delta](crate::Row::delta), if it is an integer.
    fn to_delta(&self) -> Option<i64> {
        None
    }

    /// The value that stands for `delta`, if there is one.
    fn from_delta(_delta: i64) -> Option<Self> {
        None
    }
}

macro_rules! integer_columns {
    ($widest:ident: $($kind:ty),+) => {$(
        impl Column for $kind {
            fn read(row: &mut impl Fields) -> Result<Self, Invalid> {
                let value = row.$widest()?;
                Self::try_from(value).map_err(|_| {
                    Invalid::new(format!("must be from {} to {}, not {value}", Self::MIN, Self::MAX))
                })
            }

            fn to_delta(&self) -> Option<i64> {
                i64::try_from(*self).ok()
            }

            fn from_delta(delta: i64) -> Option<Self> {
                Self::try_from(delta).ok()
            }
        }
    )+};
}

integer_columns!(u64: u8, u16, u32, u64);
integer_columns!(i64: i8, i16, i32, i64);

impl Column for f64 {
    fn read(row: &mut impl Fields) -> Result<Self, Invalid> {
        // NaN has no encoding, and equals nothing, not even itself in another run.
        Some(row.f64()?).filter(|it| !it.is_nan()).ok_or_else(|| Invalid::new("must not be NaN"))
    }
}

impl Column for String {
    fn read(row: &mut impl Fields) -> Result<Self, Invalid> {
        row.str().map(str::to_owned)
    }
}
