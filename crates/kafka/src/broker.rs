//! Everything that the connector asks of Kafka, through librdkafka.
//!
//! | Module | Its job |
//! |---|---|
//! | `properties` | Reads the user's settings, for TLS and SASL. |
//! | `session`, `brokers` | Hold the connections, and replace them until a request succeeds. |
//! | `partition` | Reads and writes one partition, at any offset. |
//! | `group`, `transactions` | Commit offsets for lag monitors, and write alerts. |
//! | `witnesses` | Tells whether an election can have lost records. |
//! | `native`, `gzip` | The calls that the `rdkafka` crate does not wrap. No other code is unsafe. |

mod brokers;
mod group;
mod gzip;
mod native;
mod partition;
mod properties;
mod session;
mod snappy;
mod transactions;
mod witnesses;

pub use self::brokers::Brokers;
pub use self::group::Group;
pub use self::native::Mark;
pub use self::partition::Partition;
pub use self::properties::{Properties, properties_in};
pub use self::transactions::{Failure, LARGEST_RECORD, Transactions};
pub use self::witnesses::Witness;
