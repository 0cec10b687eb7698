//! The Kafka connector: a topic's records into any job's input, exactly once, and its results to other topics.
//!
//! A job's program gets the command `kafka` like this:
//!
//! ```no_run
//! # fn job() -> tidewater::Job { tidewater::Job::new("idle", |_| {}) }
//! #[derive(clap::Parser)]
//! enum Cli {
//!     #[command(flatten)]
//!     Standard(tidewater::Command),
//!     Kafka(tidewater_kafka::Kafka),
//! }
//!
//! fn main() -> std::process::ExitCode {
//!     tidewater::exit(match <Cli as clap::Parser>::parse() {
//!         Cli::Standard(command) => command.run(&job()),
//!         Cli::Kafka(kafka) => kafka.run(&job()),
//!     })
//! }
//! ```
//!
//! ```text
//! TOPIC ──▶ intake ──▶ cluster ─┬▶ publisher ──▶ NAME.announcements
//!            │  ▲               └▶ alerts ─────▶ NAME.alerts, NAME.alerted
//!            │  └────▶ NAME.progress     which records make up each batch
//!            └───────▶ NAME.rejected     records that are set aside or left out
//! ```
//!
//! The rule: skip nothing that is not proven to be applied, and send nothing under a new id that may
//! have been. Three things must agree for that: the topic (`source`), the `progress` log and the
//! cluster (`batches`). Any of them can lose data or be replaced, so each is checked against the
//! others. Where they disagree the connector stops, and does so again at every start.
//!
//! | Modules | Their job |
//! |---|---|
//! | `broker`, `record` | Ask Kafka, through librdkafka, which no other module knows. |
//! | `source`, `start`, `reader`, `merge` | Read the partitions in step, and notice records that Kafka has lost. |
//! | `assurances`, `settings`, `lookout` | Stop where a batch might end at a state that the topic was never in. |
//! | `mapping`, `encoding`, `faults`, `registry`, `input`, `sieve`, `batch_size`, `feed`, `supply` | Turn records into a batch, and stop at one that cannot be read. |
//! | `mirror`, `quiet`, `catching_up`, `resumption`, `notifications`, `moving` | Turn a table's changes into keyed rows, which may come twice or late. |
//! | `keys`, `last_epoch`, `repeats`, `recall` | For other inputs, keep the order of settings, and leave out what Debezium repeats. |
//! | `pairs`, `late`, `roster`, `takeover` | Keep the topics of links and unlinks in order, within one connector. |
//! | `formats`, `round`, `progress`, `batches`, `delivery`, `intake` | Apply each batch exactly once. |
//! | `epochs`, `publisher`, `offsets`, `alerts` | Publish announcements, how far each has read, and alerts. |

mod advice;
mod alerts;
mod assurances;
mod batch_size;
mod batches;
mod broker;
mod catching_up;
mod command;
mod delivery;
mod encoding;
mod epochs;
mod faults;
mod feed;
mod formats;
mod input;
mod intake;
mod keys;
mod last_epoch;
mod late;
mod lookout;
mod mapping;
mod merge;
mod mirror;
mod moving;
mod notifications;
mod offsets;
mod offsets_only;
mod overrides;
mod pairs;
mod progress;
mod publisher;
mod quiet;
mod reader;
mod recall;
mod record;
mod registry;
mod repeats;
mod resumption;
mod roster;
mod round;
mod settings;
mod sieve;
mod source;
mod start;
mod supply;
mod takeover;
mod timings;

pub use self::command::Kafka;
