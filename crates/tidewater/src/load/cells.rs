//! One column of events, read cell by cell. The usual types are read in place.

use anyhow::Result;
use arrow_array::cast::AsArray;
use arrow_array::{
    ArrayRef, BinaryArray, BinaryViewArray, Float32Array, Float64Array, Int64Array, UInt64Array,
};
use arrow_buffer::NullBuffer;
use arrow_cast::cast;
use arrow_schema::DataType;

use super::columnar::{nanoseconds_in, plain, to_judge};
use crate::rows::{Moment, Value};

pub struct Cells {
    nulls: Option<NullBuffer>,
    values: Values,
}

enum Values {
    Signed(Int64Array),
    Unsigned(UInt64Array),
    Single(Float32Array),
    Float(Float64Array),
    /// With the nanoseconds in each unit.
    Time(Int64Array, i128),
    Text(BinaryArray),
    Views(BinaryViewArray),
}

impl Cells {
    pub fn of(column: &ArrayRef) -> Result<Self> {
        let values = match column.data_type() {
            DataType::Int64 => Values::Signed(column.as_primitive().clone()),
            DataType::UInt64 => Values::Unsigned(column.as_primitive().clone()),
            DataType::Float64 => Values::Float(column.as_primitive().clone()),
            DataType::Float32 => Values::Single(column.as_primitive().clone()),
            DataType::Binary => Values::Text(column.as_binary().clone()),
            DataType::Utf8 => Values::Text(column.as_string::<i32>().clone().into()),
            DataType::BinaryView => Values::Views(column.as_binary_view().clone()),
            DataType::Utf8View => Values::Views(column.as_string_view().clone().to_binary_view()),
            DataType::Timestamp(unit, _) => Values::Time(
                cast(column, &DataType::Int64)?.as_primitive().clone(),
                nanoseconds_in(*unit),
            ),
            DataType::Dictionary(_, values) => return Self::of(&cast(column, values)?),
            _ => return Self::of(&plain(column)?),
        };
        Ok(Self { nulls: column.logical_nulls(), values })
    }

    /// For a column that is only judged, and so may have any type.
    pub fn to_judge(column: &ArrayRef) -> Result<Self> {
        Self::of(column).or_else(|_| Self::of(&to_judge(column)?))
    }

    #[inline]
    pub fn get(&self, row: usize) -> Value<'_> {
        if self.nulls.as_ref().is_some_and(|it| it.is_null(row)) {
            return Value::Null;
        }
        match &self.values {
            Values::Signed(it) => Value::Integer(it.value(row).into()),
            Values::Unsigned(it) => Value::Integer(it.value(row).into()),
            Values::Single(it) => Value::of_single(it.value(row)),
            Values::Float(it) => Value::Float(it.value(row)),
            Values::Time(it, unit) => Value::Time(Moment(i128::from(it.value(row)) * unit)),
            Values::Text(it) => Value::Text(it.value(row)),
            Values::Views(it) => Value::Text(it.value(row)),
        }
    }
}
