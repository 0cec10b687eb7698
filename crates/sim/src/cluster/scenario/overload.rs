//! What a seed fixes about its overload: which resources are short, and what is offered.

use std::time::Duration;

use tidewater_cluster::NodeId;

use crate::cluster::random::{Random, millis, seconds};

/// The size of each record of the backfill. Large records keep a run cheap.
pub const RECORD_BYTES: u32 = 4 << 10;

/// What each byte of a record costs a processor at full speed, at each hop.
pub const NANOS_PER_RECORD_BYTE: u64 = 30;

/// The largest batch that the server takes.
const MAX_BATCH_BYTES: u64 = 16 << 20;

/// A backfill is sized to keep the limiting resource busy for about this many seconds, which is
/// several times the longest timeout of a request.
const BACKFILL_SECONDS: u64 = 20;

/// No backfill is larger, since the simulator really codes and copies every byte.
const MAX_BACKFILL_BYTES: u64 = 64 << 20;

/// How fast one machine is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Speeds {
    /// Bytes a second, each way.
    pub link: u64,
    /// Bytes a second, read and written together.
    pub disk: u64,
    /// Nanoseconds of work a second.
    pub processor: u64,
}

impl Speeds {
    /// A machine of one core, with a link of 1 Gbit/s and an ordinary disk.
    pub const UNCAPPED: Speeds =
        Speeds { link: 125_000_000, disk: 200 << 20, processor: 1_000_000_000 };
}

/// The flags that fix what a seed would otherwise choose. Each implies `--overload`.
#[derive(Clone, Debug, Default, PartialEq, Eq, clap::Args)]
pub struct Overrides {
    /// Cap every link at this speed, and cap nothing that is not named
    #[arg(long, value_name = "MBIT/S", value_parser = clap::value_parser!(u64).range(1..))]
    pub link_mbit: Option<u64>,
    /// The same for every disk
    #[arg(long, value_name = "MIB/S", value_parser = clap::value_parser!(u64).range(1..))]
    pub disk_mib: Option<u64>,
    /// The same for every processor
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u64).range(1..))]
    pub cpu_percent: Option<u64>,
    /// The size of the backfill
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u64).range(1..))]
    pub backfill_mib: Option<u64>,
    /// The size of each of its batches
    #[arg(long, value_name = "KIB", value_parser = clap::value_parser!(u64).range(4..))]
    pub batch_kib: Option<u64>,
    /// How many of its batches are offered at once
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub streams: Option<u32>,
    /// To how many nodes they are sent
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub gateways: Option<u32>,
    /// How many times each record goes from one worker to another
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=100))]
    pub hops: Option<u32>,
    /// Lose a minority of the machines halfway through the backfill [default: in one run in four]
    #[arg(long)]
    pub lose_minority: bool,
    /// Do not judge the backfill: watch it for at most this long, and end the run there
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    pub observe: Option<u32>,
}

/// The shortage and the load of one run.
#[derive(Clone, Debug)]
pub struct Overload {
    /// The lowest speeds that all machines are held to.
    caps: Speeds,
    /// The longest that the caps stay as they are. `None` if they never change.
    pub longest_period: Option<Duration>,
    pub backfill_bytes: u64,
    pub batch_bytes: u64,
    /// Each stream sends a batch as soon as its last one is answered, so together they offer more
    /// than any cluster can take.
    pub streams: u32,
    /// The backfill is sent to this many nodes, as long as they run.
    pub gateways: u32,
    /// How many times each record goes from one worker to another.
    pub hops: u32,
    /// The size of the job's state, once every cell has been visited.
    pub state_bytes: u64,
    /// Whether as many machines as the cluster can spare are lost halfway through the backfill.
    pub loses_a_minority: bool,
    /// Present if the backfill is only to be watched, and for how long.
    pub observe: Option<Duration>,
}

impl Overload {
    pub fn draw(seed: u64, machines: u32, replicas: u32, overrides: &Overrides) -> Overload {
        let mut random = Random::new(seed, "overload");
        let drawn = draw_caps(&mut random, machines);
        let longest_period = random.pick(&[None, Some(seconds(3)), Some(seconds(15))]);
        let (gateways, hops) =
            (random.pick(&[1, machines.div_ceil(4), machines]), random.u32(1..=2));
        let gateways = overrides.gateways.unwrap_or(gateways).min(machines);
        let hops = overrides.hops.unwrap_or(hops);
        let fixed = overrides.caps();
        let caps = fixed.unwrap_or(drawn);

        let capacity = capacity(caps, gateways, machines, hops * replicas);
        let backfill_bytes = (capacity * BACKFILL_SECONDS).min(MAX_BACKFILL_BYTES);
        let backfill_bytes = overrides.backfill_mib.map_or(backfill_bytes, |mib| mib << 20);
        let batch_bytes = random.pick(&[64 << 10, 512 << 10, 2 << 20, MAX_BATCH_BYTES]);
        let batch_bytes = batch_bytes.min(backfill_bytes / 2);
        let batch_bytes = overrides.batch_kib.map_or(batch_bytes, |kib| kib << 10);
        let offered_at_once = backfill_bytes / random.pick(&[1, 2, 8]);
        let streams = (offered_at_once / batch_bytes).clamp(2, 64) as u32;
        Overload {
            caps,
            longest_period: longest_period.filter(|_| fixed.is_none()),
            backfill_bytes,
            batch_bytes,
            streams: overrides.streams.unwrap_or(streams),
            gateways,
            hops,
            state_bytes: backfill_bytes / random.pick(&[u64::MAX, 16, 4]),
            loses_a_minority: (random.one_in(4) && fixed.is_none()) || overrides.lose_minority,
            observe: overrides.observe.map(|count| seconds(count.into())),
        }
    }

    /// The node to which a stream sends its batches.
    pub fn gateway_of(&self, stream: usize) -> NodeId {
        NodeId(stream as u32 % self.gateways)
    }

    pub fn records_per_batch(&self) -> u32 {
        (self.batch_bytes / u64::from(RECORD_BYTES)) as u32
    }

    /// The speeds for a period that all machines share: the caps, or up to four times as much.
    pub fn shared_speeds(&self, random: &mut Random) -> Speeds {
        let changes = self.longest_period.is_some();
        self.scaled(|| if changes { random.pick(&[100, 100, 150, 400]) } else { 100 })
    }

    /// The speeds of one machine for a period in the faults: from a quarter of the caps to no cap.
    pub fn uneven_speeds(&self, random: &mut Random) -> Speeds {
        self.scaled(|| random.pick(&[25, 100, 100, 200, 100_000]))
    }

    /// How long the next period lasts.
    pub fn period(&self, random: &mut Random) -> Duration {
        random.spread(millis(500), self.longest_period.unwrap_or(seconds(15)))
    }

    fn scaled(&self, mut percent: impl FnMut() -> u64) -> Speeds {
        let mut scale = |speed: fn(&Speeds) -> u64| match speed(&self.caps) {
            cap if cap == speed(&Speeds::UNCAPPED) => cap,
            cap => (cap * percent() / 100).min(speed(&Speeds::UNCAPPED).max(cap)),
        };
        Speeds {
            link: scale(|it| it.link),
            disk: scale(|it| it.disk),
            processor: scale(|it| it.processor),
        }
    }
}

impl Overrides {
    fn caps(&self) -> Option<Speeds> {
        let Speeds { link, disk, processor } = Speeds::UNCAPPED;
        self.link_mbit.or(self.disk_mib).or(self.cpu_percent).map(|_| Speeds {
            link: self.link_mbit.map_or(link, |mbit| mbit * 125_000),
            disk: self.disk_mib.map_or(disk, |mib| mib << 20),
            processor: self.cpu_percent.map_or(processor, |percent| processor * percent / 100),
        })
    }

    /// These flags as they would be typed.
    pub fn flags(&self) -> String {
        let flags = [
            ("link-mbit", self.link_mbit),
            ("disk-mib", self.disk_mib),
            ("cpu-percent", self.cpu_percent),
            ("backfill-mib", self.backfill_mib),
            ("batch-kib", self.batch_kib),
            ("streams", self.streams.map(u64::from)),
            ("gateways", self.gateways.map(u64::from)),
            ("hops", self.hops.map(u64::from)),
            ("observe", self.observe.map(u64::from)),
        ];
        let flags =
            flags.iter().filter_map(|(name, value)| Some(format!(" --{name} {}", (*value)?)));
        flags.chain(self.lose_minority.then(|| " --lose-minority".to_owned())).collect()
    }
}

/// Half of the runs are short of one resource, and the others of any two or of all three.
fn draw_caps(random: &mut Random, machines: u32) -> Speeds {
    // The least for each peer is what 16 machines with links of 25 Mbit/s have.
    let link = u64::from(machines.max(3) - 1) * random.pick(&[200_000, 400_000, 800_000]);
    let disk = random.pick(&[1 << 20, 2 << 20, 5 << 20]);
    let processor = Speeds::UNCAPPED.processor * random.pick(&[2, 4, 10]) / 100;
    let short = random.pick(&[0b001, 0b001, 0b010, 0b100, 0b011, 0b101, 0b110, 0b111]);
    let cap = |bit: u8, capped, uncapped| if short & bit == 0 { uncapped } else { capped };
    Speeds {
        link: cap(0b001, link, Speeds::UNCAPPED.link),
        disk: cap(0b010, disk, Speeds::UNCAPPED.disk),
        processor: cap(0b100, processor, Speeds::UNCAPPED.processor),
    }
}

/// Roughly how many bytes of input a second the caps allow. It sizes the backfill, and no check
/// depends on it.
fn capacity(caps: Speeds, gateways: u32, machines: u32, crossings: u32) -> u64 {
    const CODING_OVERHEAD: u64 = 3;
    let (gateways, machines, crossings) =
        (u64::from(gateways), u64::from(machines), u64::from(crossings));
    let link = caps.link * gateways / (CODING_OVERHEAD + crossings);
    let disk = caps.disk * machines / CODING_OVERHEAD;
    let processor = caps.processor * machines / (NANOS_PER_RECORD_BYTE * crossings);
    link.min(disk).min(processor)
}
