//! What Kafka cannot show of a topic, so that only its operator can say it.
//!
//! An epoch can close after any batch, so each batch must end at a state that the topic was in. Where that
//! rests on something unknown, the connector stops unless it has been told. It stops at the first such
//! record, and not at the first backlog, so that a trial shows what production will need.

#[derive(Clone, Copy, Default, clap::Args)]
pub struct Assurances {
    /// Your word that the producers' timestamps give the order of the records. Several partitions need this,
    /// or `LogAppendTime`
    #[arg(long)]
    pub clocks_agree: bool,
    /// An epoch may hold only some of a transaction's records. A topic with transactions needs this
    #[arg(long)]
    pub split_transactions: bool,
    /// An unlink that reaches Kafka late may also clear the links of its pair that were applied meanwhile
    #[arg(long)]
    pub apply_late_unlinks: bool,
    /// Your word that the topic is a table's, and that Debezium has always had the settings that docs/kafka.md
    /// requires. Its events need this, and --kafka-connect or --debezium-settings. A new connector of links or sightings then keeps each row under its key
    #[arg(long)]
    pub debezium_set_up: bool,
    /// Add and take back Debezium's rows, without their keys, as a table with a `delta` or no primary key needs
    #[arg(long)]
    pub no_keys: bool,
    /// Keep the rows under their keys from now on, though earlier ones were sent without. It then says what else to do
    #[arg(long, requires = "debezium_set_up", conflicts_with_all = ["no_keys", "reused_keys", "plain_rows", "also", "continue_from"])]
    pub move_to_keys: bool,
    /// Your word that a row is new though its key already has one, as in an outbox that uses a key again, or
    /// under a `DEFERRABLE` primary key. It implies --no-keys
    #[arg(long)]
    pub reused_keys: bool,
    /// Your word that Debezium writes no event and no snapshot twice. Its events need this if they are flattened, have
    /// no unique key, or are from a database such as MongoDB, whose repeats cannot be recognized
    #[arg(long)]
    pub never_repeats: bool,
}
