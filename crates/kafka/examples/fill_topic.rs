//! Writes links to a topic, far faster than Python could, for `acceptance/bench_kafka.py`.

use std::time::Duration;

use anyhow::Result;
use apache_avro::Schema;
use apache_avro::writer::datum::GenericDatumWriter;
use clap::Parser;
use rdkafka::ClientConfig;
use rdkafka::producer::{BaseProducer, BaseRecord, Producer};

#[derive(Parser)]
struct Arguments {
    brokers: String,
    topic: String,
    records: u64,
    accounts: f64,
    compression: String,
    /// A record in hex, with ` text ` or ` avro ` wherever an account belongs, and ` number ` for its own number.
    template: String,
    /// Gives each the key `{"id":NUMBER}`.
    #[arg(long)]
    keyed: bool,
}

fn main() -> Result<()> {
    let Arguments { brokers, topic, records, accounts, compression, template, keyed } =
        Arguments::parse();
    let producer: BaseProducer = ClientConfig::new()
        .set("bootstrap.servers", brokers)
        .set("compression.type", compression)
        .set("enable.idempotence", "true")
        .set("sticky.partitioning.linger.ms", "0")
        .create()?;
    let unhex = |hex: &str| -> Vec<u8> {
        (0..hex.len() / 2)
            .filter_map(|at| u8::from_str_radix(&hex[2 * at..][..2], 16).ok())
            .collect()
    };
    let parts = Vec::from_iter(template.split(' ').map(|it| (it, unhex(it))));
    let avro = GenericDatumWriter::builder(&Schema::Long).build()?;
    let (mut dice, mut value) = (fastrand::Rng::new(), Vec::new());
    for number in 1..=records {
        value.clear();
        for (part, bytes) in &parts {
            // A few accounts are far busier than the rest.
            let mut account = || 1_000_000_000 + (dice.f64().powi(3) * accounts) as i64;
            match *part {
                "text" => value.extend(account().to_string().bytes()),
                "number" => value.extend(number.to_string().bytes()),
                "avro" => drop(avro.write_value(&mut value, account())?),
                _ => value.extend(bytes),
            }
        }
        let key = keyed.then(|| format!(r#"{{"id":{number}}}"#));
        let record = || BaseRecord { key: key.as_ref(), ..BaseRecord::to(&topic).payload(&value) };
        while producer.send(record()).is_err() {
            producer.poll(Duration::from_millis(1));
        }
    }
    Ok(producer.flush(None)?)
}
