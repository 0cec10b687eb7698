//! How a record's value becomes rows.
//!
//! A round that is sent again must give the same rows. So any change to what these modules accept
//! needs a new [`FORMAT`](crate::formats::FORMAT), and the old rules kept for the old rounds. That goes for
//! what the mapping of events makes of them, too.

mod avro;
mod avro_names;
mod binary;
mod change;
mod connect;
mod csv;
mod debezium;
mod decoder;
mod event;
pub mod first_format;
mod key;
mod object;
mod old_row;
mod row;
mod sightings;
mod soft_deletes;
mod stamp;
mod table_name;
#[cfg(test)]
pub mod tests;

pub use self::avro::Avro;
pub use self::change::{Change, Does, Identity, Origin, Reading};
pub use self::debezium::DOUBTFUL_OLD_ROW;
pub use self::decoder::{Decoder, Schema, Schemas, schema_id};
pub use self::event::{Event, EventId, Kind, Reach, RowHash, Writing};
pub use self::key::{Filler, Key, KeyForm};
pub use self::sightings::Sightings;
pub use self::stamp::{Stamp, Steps};
pub use self::table_name::TableName;
