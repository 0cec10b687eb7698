//! One node's events around one epoch, in the form in which they are served and saved.
//!
//! Each field of each kind of event is a column of varints, because like numbers compress well together.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use flate2::Compression;
use flate2::read::MultiGzDecoder;
use flate2::write::GzEncoder;
use tidewater_progress::varint;

use crate::event::{Event, FIELDS, Kind};

/// Traces are not kept for long, so a program reads only those of its own format.
const FORMAT: [u8; 8] = *b"trace 1\n";
/// The most that one file may hold once it is unpacked: some minutes of a busy node.
const MOST_BYTES: u64 = 256 << 20;

/// One node's events around one epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Trace {
    /// The node that recorded it.
    pub node: u64,
    /// The epoch that it covers.
    pub epoch: u64,
    /// The nodes of this node's generation, by rank, if it is in one.
    pub members: Vec<u64>,
    labels: Vec<String>,
    kinds: Vec<Kind>,
    /// Each event's label, then its values, then the time since the last event of any kind.
    columns: BTreeMap<Kind, [Vec<u8>; FIELDS + 2]>,
}

/// The last serial of each lane to and from each peer. The next is nearly always one more.
type Serials = HashMap<(Kind, u64, u64), u64>;

impl Trace {
    /// Packs events, which should be in order of time.
    pub fn new(node: u64, epoch: u64, members: Vec<u64>, events: &[Event]) -> Trace {
        let labels = Vec::from_iter(BTreeSet::from_iter(events.iter().map(|it| it.label)));
        let mut trace = Trace { node, epoch, members, ..Trace::default() };
        let (mut at, mut serials) = (0, Serials::new());
        for event in events {
            let last = serials.insert((event.kind, event.peer, event.lane), event.serial);
            let serial = event.serial.wrapping_sub(last.unwrap_or(0));
            let label = labels.partition_point(|&it| it < event.label) as u64;
            let gap = event.at.wrapping_sub(std::mem::replace(&mut at, event.at));
            let numbers = [label].into_iter().chain(Event { serial, ..*event }.values());
            let columns = trace.columns.entry(event.kind).or_default();
            numbers.chain([gap]).zip(columns).for_each(|(it, column)| varint::put(it, column));
            trace.kinds.push(event.kind);
        }
        for column in trace.columns.values_mut().flatten() {
            column.truncate(column.iter().rposition(|&it| it != 0).map_or(0, |last| last + 1));
        }
        Trace { labels: labels.into_iter().map(str::to_owned).collect(), ..trace }
    }

    /// Unpacks the events.
    pub fn events(&self) -> Vec<Event<'_>> {
        let unread = self.columns.iter().map(|(kind, it)| (kind, it.each_ref().map(Vec::as_slice)));
        let (mut unread, mut at, mut serials) = (BTreeMap::from_iter(unread), 0u64, Serials::new());
        let event = |kind| {
            let columns = unread.entry(kind).or_default().each_mut();
            let [label, values @ .., gap] = columns.map(|it| varint::take(it).unwrap_or(0u64));
            at = at.wrapping_add(gap);
            let label = self.labels.get(label as usize).map_or("", String::as_str);
            let mut event = Event::new(*kind, label, at);
            event.values_mut().into_iter().zip(values).for_each(|(field, value)| *field = value);
            let serial = serials.entry((*kind, event.peer, event.lane)).or_default();
            *serial = serial.wrapping_add(event.serial);
            Event { serial: *serial, ..event }
        };
        self.kinds.iter().map(event).collect()
    }

    /// The bytes of a file. Such files may be joined end to end.
    pub fn encode(&self) -> io::Result<Vec<u8>> {
        let mut packer = GzEncoder::new(Vec::new(), Compression::default());
        // Each flush starts a block with codes of its own, which then suit the columns that it holds.
        for block in borsh::to_vec(&(FORMAT, self))?.chunks(2 << 10) {
            packer.write_all(block)?;
            packer.flush()?;
        }
        packer.finish()
    }

    /// All the traces in a file.
    pub fn decode(file: &[u8]) -> io::Result<Vec<Trace>> {
        let mut bytes = Vec::new();
        MultiGzDecoder::new(file).take(MOST_BYTES).read_to_end(&mut bytes)?;
        let (mut rest, mut traces) = (&bytes[..], Vec::new());
        while !rest.is_empty() {
            let wrong = || io::Error::other("it is not a trace, or is one from another release");
            rest = rest.strip_prefix(&FORMAT).ok_or_else(wrong)?;
            traces.push(Trace::deserialize(&mut rest)?);
        }
        Ok(traces)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn traces_that_are_joined_end_to_end_give_back_their_events() {
        let sent = |at, serial| Event { peer: 3, serial, ..Event::new(Kind::Sent, "append", at) };
        let step = Event { took: 128, round: u64::MAX, ..Event::new(Kind::Step, "", 1 << 50) };
        let events = [sent(5, 900), sent(5, 901), sent(9, 1), step, Event { took: 0, ..step }];
        let traces = [Trace::new(1, 7, vec![1, 3], &events), Trace::new(2, 7, vec![], &[])];
        let file = traces.each_ref().map(|it| it.encode().unwrap()).concat();
        assert_eq!(Trace::decode(&file).unwrap(), traces);
        assert_eq!(traces[0].events(), events);
        assert!(Trace::decode(&file[..file.len() - 9]).is_err());
    }
}
