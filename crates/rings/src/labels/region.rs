//! The graph of one gathered piece, and its connected parts. This is plain sequential code.

use hashbrown::HashMap;
use tidewater::SecretHasher;

use super::bulk::Loss;
use super::leaves;
use super::message::{Fact, Offer};
use super::small_ring::SmallRing;

/// Up to so many members, a binary search costs less than making an index would.
const SEARCHED: usize = 512;

/// A position in [`Region::members`].
pub type Member = u32;

/// Where a member was when it was gathered.
#[derive(Clone, Copy, PartialEq)]
pub enum Was {
    Alone,
    Small(u64),
    Lost,
}

/// Its buffers are used again for the next piece: a million are solved in every epoch.
pub struct Region {
    /// In ascending order of id.
    pub members: Vec<(u64, Was)>,
    /// The members by id, if there are more than [`SEARCHED`].
    index: HashMap<u64, Member, SecretHasher>,
    /// Links between members, lower first, with their sums.
    links: Vec<((Member, Member), i32)>,
    /// Links from members to accounts that are held, or to leaves, with their sums.
    exits: Vec<((Member, u64), i32)>,
    offers: Vec<(Member, Offer)>,
    /// Accounts that are not members, because they only hang from one, and that member.
    leaves: Vec<(Member, u64)>,
    /// How many accounts must have been lost for their leaves to be set aside.
    leafy: usize,
    /// For each member, an earlier one in its part: in the end, the first.
    firsts: Vec<Member>,
    /// The members, part by part.
    by_part: Vec<Member>,
    /// For each member, its position within its part.
    pub positions: Vec<u32>,
}

/// A connected part of a region. Its members and links are in ascending order.
pub struct Part<'a> {
    pub members: &'a [Member],
    pub links: &'a [((Member, Member), i32)],
    /// Only those that are still good.
    pub offers: &'a [(Member, Offer)],
    pub leaves: &'a [(Member, u64)],
}

impl Part<'_> {
    /// How many accounts it has.
    pub fn size(&self) -> usize {
        self.members.len() + self.leaves.len()
    }
}

impl Region {
    pub fn new(hasher: SecretHasher, leafy: usize) -> Self {
        let (members, links, exits, offers, leaves) = Default::default();
        let (firsts, by_part, positions) = Default::default();
        let index = HashMap::with_hasher(hasher);
        Self { members, index, links, exits, offers, leaves, leafy, firsts, by_part, positions }
    }

    /// Makes this the region of the ring `here`, if its piece started from one, and of `facts`.
    pub fn read<'a>(
        &mut self,
        here: Option<&'a SmallRing>,
        facts: impl Iterator<Item = &'a Fact> + Clone,
    ) {
        let sent = facts.clone().filter_map(|fact| match fact {
            Fact::SmallRing(ring) => Some(ring),
            _ => None,
        });
        let rings = here.into_iter().chain(sent);
        let mut lost = Vec::new();
        for fact in facts.clone() {
            if let Fact::Lost(losses) = fact {
                lost.extend(losses.iter());
            }
        }
        let leaves = match lost.len() > self.leafy {
            true => leaves::pluck(&mut lost, facts.clone(), *self.index.hasher()),
            false => Vec::new(),
        };
        self.read_members(rings.clone(), &mut lost, facts.clone());
        if !self.hang(&leaves) {
            lost.extend(leaves.iter().map(|leaf| (leaf.0, std::slice::from_ref(&leaf.1))));
            self.read_members(rings.clone(), &mut lost, facts.clone());
        }
        self.links.clear();
        rings.for_each(|ring| self.read_ring_links(ring));
        self.read_offers(facts.clone());
        self.read_other_links(&lost, facts);
        self.drop_stale_offers();
        self.find_parts();
    }

    /// The connected parts, in order of their smallest accounts.
    pub fn parts(&self) -> impl Iterator<Item = Part<'_>> {
        let (mut links, mut offers) = (&self.links[..], &self.offers[..]);
        let mut leaves = &self.leaves[..];
        let first = |member: Member| self.firsts[member as usize];
        self.by_part.chunk_by(move |&a, &b| first(a) == first(b)).map(move |members| Part {
            members,
            links: take_while(&mut links, |link| first(link.0.0) == members[0]),
            offers: take_while(&mut offers, |offer| first(offer.0) == members[0]),
            leaves: take_while(&mut leaves, |leaf| first(leaf.0) == members[0]),
        })
    }

    /// The account id of a member.
    pub fn id(&self, member: Member) -> u64 {
        self.members[member as usize].0
    }

    fn find(&self, id: u64) -> Option<Member> {
        if self.members.len() > SEARCHED {
            return self.index.get(&id).copied();
        }
        self.members.binary_search_by_key(&id, |member| member.0).ok().map(|at| at as Member)
    }

    fn member(&self, id: u64) -> Member {
        self.find(id).expect("an account is gathered into the piece that it reports to")
    }

    fn read_members<'a>(
        &mut self,
        rings: impl Iterator<Item = &'a SmallRing>,
        lost: &mut [Loss<'_>],
        facts: impl Iterator<Item = &'a Fact>,
    ) {
        self.members.clear();
        for ring in rings {
            self.members.extend(ring.members.iter().map(|&id| (id, Was::Small(ring.members[0]))));
        }
        self.members.extend(facts.filter_map(|fact| match *fact {
            Fact::Alone(id) => Some((id, Was::Alone)),
            _ => None,
        }));
        // Their links then come out in order too, and later sorts have little to do.
        lost.sort_unstable_by_key(|loss| loss.0);
        self.members.extend(lost.iter().map(|loss| (loss.0, Was::Lost)));
        self.members.sort_by_key(|member| member.0);
        if self.members.len() > SEARCHED {
            self.index.clear();
            self.index.extend(self.members.iter().map(|member| member.0).zip(0..));
        }
    }

    /// Finds each leaf's neighbour. It fails, and keeps none, if two leaves have only each other.
    fn hang(&mut self, leaves: &[(u64, u64)]) -> bool {
        let mut hung = Vec::with_capacity(leaves.len());
        hung.extend(leaves.iter().map_while(|&(id, neighbour)| Some((self.find(neighbour)?, id))));
        let are_all_hung = hung.len() == leaves.len();
        self.leaves = if are_all_hung { hung } else { Vec::new() };
        are_all_hung
    }

    fn read_ring_links(&mut self, ring: &SmallRing) {
        self.positions.clear();
        let mut next = 0;
        for &id in &ring.members {
            // Both lists are sorted, and most regions are little more than one ring.
            let member = if self.id(next) == id { next } else { self.member(id) };
            self.positions.push(member);
            next = member + 1;
        }
        let at = |position: u8| self.positions[usize::from(position)];
        self.links.extend(ring.links.iter().map(|&(a, b)| ((at(a), at(b)), 1)));
    }

    fn read_other_links<'a>(&mut self, lost: &[Loss<'_>], facts: impl Iterator<Item = &'a Fact>) {
        self.exits.clear();
        // All three lists are in the same order.
        let (mut member, mut offer) = (0, 0);
        for &(account, neighbours) in lost {
            while self.id(member) != account {
                member += 1;
            }
            // A lower neighbour reports the link itself, unless it is held and has made an offer.
            offer += self.offers[offer..].iter().take_while(|offer| offer.0 < member).count();
            let has_offer = self.offers.get(offer).is_some_and(|offer| offer.0 == member);
            for &neighbour in neighbours.iter().filter(|&&id| has_offer || id > account) {
                self.add_link(member, neighbour, 1);
            }
        }
        for fact in facts {
            if let Fact::Link { account, neighbour, delta } = *fact {
                self.add_link(self.member(account), neighbour, delta.into());
            }
        }
        keep_positive_sums(&mut self.links, |(a, b)| u64::from(a) << 32 | u64::from(b));
        keep_positive_sums(&mut self.exits, |exit| exit);
    }

    fn add_link(&mut self, member: Member, neighbour: u64, delta: i32) {
        match self.find(neighbour) {
            // Both ends report a link of a lost account, and the word of the lower is enough.
            Some(other) if other < member && self.members[member as usize].1 == Was::Lost => {}
            Some(other) => self.links.push(((member.min(other), member.max(other)), delta)),
            None => self.exits.push(((member, neighbour), delta)),
        }
    }

    fn read_offers<'a>(&mut self, facts: impl Iterator<Item = &'a Fact>) {
        self.offers.clear();
        for fact in facts {
            if let Fact::Offer(offer) = *fact {
                self.offers.push((self.member(offer.account), offer));
            }
        }
        self.offers.sort_unstable_by_key(|offer| offer.0);
    }

    /// An offer is good if its link is an exit. Had its maker been lost, it would be a member.
    fn drop_stale_offers(&mut self) {
        let is_exit = |link| self.exits.binary_search_by_key(&link, |exit| exit.0).is_ok();
        self.offers.retain(|(member, offer)| is_exit((*member, offer.parent)));
        debug_assert!(
            self.exits.len() <= self.offers.len() || !self.leaves.is_empty(),
            "every exit has made an offer"
        );
    }

    fn find_parts(&mut self) {
        let everyone = 0..self.members.len() as Member;
        let firsts = &mut self.firsts;
        firsts.clear();
        firsts.extend(everyone.clone());
        self.links.iter().for_each(|&((a, b), _)| join(firsts, a, b));
        for member in 0..firsts.len() {
            firsts[member] = firsts[firsts[member] as usize];
        }

        self.by_part.clear();
        self.by_part.extend(everyone);
        self.by_part.sort_by_key(|&member| firsts[member as usize]);
        self.links.sort_by_key(|link| firsts[link.0.0 as usize]);
        self.offers.sort_by_key(|offer| firsts[offer.0 as usize]);
        self.leaves.sort_by_key(|leaf| firsts[leaf.0 as usize]);
        self.positions.resize(firsts.len(), 0);
        for part in self.by_part.chunk_by(|&a, &b| firsts[a as usize] == firsts[b as usize]) {
            (0..).zip(part).for_each(|(at, &member)| self.positions[member as usize] = at);
        }
    }
}

/// Takes from the front of `items` those that are `wanted`, which must all be there.
fn take_while<'a, T>(items: &mut &'a [T], wanted: impl Fn(&T) -> bool) -> &'a [T] {
    let taken;
    (taken, *items) = items.split_at(items.partition_point(wanted));
    taken
}

/// Union-find: puts two members in one part.
pub fn join(firsts: &mut [Member], one: Member, other: Member) {
    let (one, other) = (find_first(firsts, one), find_first(firsts, other));
    firsts[one.max(other) as usize] = one.min(other);
}

/// The first member of the part that `member` is in.
pub fn find_first(firsts: &mut [Member], mut member: Member) -> Member {
    while firsts[member as usize] != member {
        firsts[member as usize] = firsts[firsts[member as usize] as usize];
        member = firsts[member as usize];
    }
    member
}

/// `order` must agree with the keys' own, but may be quicker to compare.
fn keep_positive_sums<K: Copy + Eq, O: Ord>(deltas: &mut Vec<(K, i32)>, order: impl Fn(K) -> O) {
    deltas.sort_by_key(|delta| order(delta.0));
    deltas.dedup_by(|later, kept| {
        let same = later.0 == kept.0;
        kept.1 += if same { later.1 } else { 0 };
        same
    });
    deltas.retain(|sum| sum.1 > 0);
}
