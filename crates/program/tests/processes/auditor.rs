//! Follows a cluster from epoch 0, and compares all that it says with the oracle.

use std::cell::RefCell;
use std::collections::BTreeMap;

use serde_json::{Value, json};
use tidewater::client::{Announcement, Announcements, Client};
use tidewater_workload::Change;
use tidewater_workload::oracle::{Graph, Rings};

use crate::cluster::block_on;

pub struct Auditor {
    client: Client,
    announcements: Announcements,
    epoch: u64,
    /// As the last announcement gave it.
    closed_at: Option<String>,
    graph: Graph,
    rings: Rings,
    /// The feed so far, folded. Like the oracle, it leaves out accounts that are their own ring.
    folded: BTreeMap<u64, u64>,
    /// Picks the node for each read. Set `FUZZ_SEED` to repeat its choices.
    random: RefCell<fastrand::Rng>,
}

impl Auditor {
    pub fn new(client: &Client) -> Self {
        let announcements = block_on(async { client.announcements(Some(0)) });
        let (graph, rings, folded) = Default::default();
        let seed = std::env::var("FUZZ_SEED").map_or(fastrand::u64(..), |it| it.parse().unwrap());
        println!("the auditor's seed is {seed}");
        let random = fastrand::Rng::with_seed(seed).into();
        Self {
            client: client.clone(),
            announcements,
            epoch: 0,
            closed_at: None,
            graph,
            rings,
            folded,
            random,
        }
    }

    /// Checks the announcement and the feed of the next epoch, which should hold `changes`.
    pub fn check_epoch(&mut self, changes: &[Change]) -> Announcement {
        self.graph.apply(changes.iter().copied());
        self.rings = self.graph.rings();
        let heard = block_on(self.announcements.next()).unwrap();
        let (epoch, digest) = (self.epoch, format!("{:016x}", self.rings.digest()));
        assert_eq!((heard.epoch, heard.changes), (epoch, changes.len() as u64));
        assert_eq!(heard.digest, digest, "digest of epoch {epoch}");

        let feed = block_on(self.any_node().changes(epoch)).unwrap();
        self.fold(str::from_utf8(&feed).unwrap());
        assert!(self.folded == self.rings.iter().collect(), "the feed of epoch {epoch} is wrong");
        self.epoch += 1;
        self.closed_at.clone_from(&heard.closed_at);
        heard
    }

    /// Checks an account's ring, size and members as of the last epoch that was checked.
    pub fn check_account(&self, account: u64) {
        let (epoch, members) = (self.epoch - 1, self.rings.members(account));
        let (ring, size) = (members[0].to_string(), members.len());
        let found = self.get(&format!("/v1/accounts/{account}?epoch={epoch}"));
        let expected = json!({"epoch": epoch, "closed_at": self.closed_at, "ring": ring, "size": size, "flagged": 0});
        assert_eq!(found, expected, "of {account}");

        let path = format!("/v1/rings/{ring}/members?epoch={epoch}&limit={}", size / 3 + 1);
        let (mut page, mut listed) = (self.get(&path), Vec::<u64>::new());
        loop {
            assert_eq!((&page["ring"], &page["size"]), (&json!(ring), &json!(size)));
            let ids = page["members"].as_array().unwrap().iter();
            listed.extend(ids.map(|id| id.as_str().unwrap().parse::<u64>().unwrap()));
            let Some(next) = page["next"].as_str() else { break };
            page = self.get(&format!("{path}&after={next}"));
        }
        assert!(listed == members, "the members of {ring} at epoch {epoch} are wrong");
    }

    fn fold(&mut self, feed: &str) {
        let rows = feed.strip_prefix("kind,subject,ring\n").unwrap().lines();
        let (mut renames, mut moves) = (BTreeMap::new(), Vec::new());
        for row in rows {
            let [kind, subject, ring] = Vec::from_iter(row.split(',')).try_into().unwrap();
            let (subject, ring): (u64, u64) = (subject.parse().unwrap(), ring.parse().unwrap());
            match kind {
                "rename" if moves.is_empty() => _ = renames.insert(subject, ring),
                "move" => moves.push((subject, ring)),
                _ => panic!("`{row}` has no place here"),
            }
        }
        renames.keys().for_each(|&old| _ = self.folded.entry(old).or_insert(old));
        self.folded.values_mut().for_each(|ring| *ring = *renames.get(ring).unwrap_or(ring));
        self.folded.extend(moves);
        self.folded.retain(|account, ring| account != ring);
    }

    fn get(&self, path: &str) -> Value {
        block_on(self.any_node().get_json(path)).unwrap()
    }

    fn any_node(&self) -> Client {
        self.client.shifted(self.random.borrow_mut().usize(..self.client.node_count()))
    }
}
