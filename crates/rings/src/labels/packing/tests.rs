use borsh::BorshSerialize;
use proptest::collection::{btree_map, btree_set, vec};
use proptest::prelude::*;

use super::super::account::Weight;
use super::*;

/// Ids that collide, that are close, and that are anything.
fn id() -> impl Strategy<Value = u64> + Clone {
    prop_oneof![
        0..6u64,
        (0..6u64).prop_map(|it| !it),
        (1u64 << 60)..(1 << 60 | 1 << 40),
        any::<u64>()
    ]
}

fn page<V: Value + std::fmt::Debug>(
    value: impl Strategy<Value = V>,
) -> impl Strategy<Value = Page<V>> {
    btree_map(id(), value, 0..40).prop_map(|entries| {
        let entries: Vec<_> = entries.into_iter().map(|(id, it)| Entry::new(id, it)).collect();
        entries[..].into()
    })
}

fn link() -> impl Strategy<Value = Link> {
    (any::<i8>(), proptest::option::of(0..300u32)).prop_map(|(sum, rank)| Link::new(sum, rank))
}

fn account() -> impl Strategy<Value = Account> {
    let rank = prop_oneof![0..9u32, Just(u32::MAX), any::<u32>()];
    let hold = (id(), 0..20u16, rank, proptest::option::weighted(0.1, any::<u64>())).prop_map(
        |(ring, parent, rank, size)| {
            let flooding = size.map(Weight::of);
            Place::Held(Hold { ring: Handle(ring), parent: Mark(parent), rank, flooding })
        },
    );
    let place =
        prop_oneof![hold, id().prop_map(Place::Small), Just(Place::Alone), Just(Place::Dormant)];
    (place, page(link())).prop_map(|(place, links)| Account { place, links: IdMap(links) })
}

fn small_ring() -> impl Strategy<Value = SmallRing> {
    (btree_set(id(), 0..9), vec(any::<(u8, u8)>(), 0..9)).prop_map(|(members, links)| SmallRing {
        members: members.into_iter().collect(),
        links: links.into(),
    })
}

fn arrivals() -> impl Strategy<Value = Vec<u64>> {
    vec((id(), vec(id(), 0..9)), 0..4).prop_map(|runs| {
        runs.into_iter()
            .flat_map(|(ring, ids)| [vec![ring, ids.len() as u64], ids].concat())
            .collect()
    })
}

/// Packs two runs end to end, and reads them back. Half of a run must be refused.
fn reads_back<T: Packed + BorshSerialize>(entries: &[T]) {
    let (run, mut bytes) = (entries.iter().collect::<Vec<_>>(), Vec::new());
    pack_run(&run, &mut bytes);
    assert!(unpack_run::<T>(&mut &bytes[..bytes.len() / 2], &mut Vec::new()).is_err());
    pack_run(&run[..1], &mut bytes);
    let (mut rest, mut found) = (&bytes[..], Vec::<T>::new());
    while !rest.is_empty() {
        unpack_run(&mut rest, &mut found).unwrap();
    }
    let expected = [&run[..], &run[..1]].concat();
    assert_eq!(borsh::to_vec(&found).unwrap(), borsh::to_vec(&expected).unwrap());
}

proptest! {
    #[test]
    fn any_entry_reads_back_as_it_was(
        accounts in vec((id(), account()), 1..9),
        link_pages in vec(((id(), id()), page(link())), 1..4),
        member_pages in vec(((id(), id()), page(any::<bool>())), 1..4),
        small_rings in vec((id(), small_ring()), 1..9),
        (epoch, is_late, number, arrivals) in (id(), any::<bool>(), any::<u32>(), arrivals()),
    ) {
        reads_back(&accounts);
        reads_back(&link_pages);
        reads_back(&member_pages);
        reads_back(&small_rings);
        let part = if is_late { Part::Late } else { Part::Early };
        reads_back(&[(((Epoch(epoch), part), number), arrivals)]);
    }

    #[test]
    fn no_bytes_cause_a_panic(bytes in vec(any::<u8>(), 0..200)) {
        _ = unpack_run::<(u64, Account)>(&mut &bytes[..], &mut Vec::new());
        _ = unpack_run::<((u64, u64), Page<bool>)>(&mut &bytes[..], &mut Vec::new());
        _ = unpack_run::<(u64, SmallRing)>(&mut &bytes[..], &mut Vec::new());
        _ = unpack_run::<(((Epoch, Part), u32), Vec<u64>)>(&mut &bytes[..], &mut Vec::new());
    }
}
