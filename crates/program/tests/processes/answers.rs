//! With no faults, on clusters of every small size, every answer is the oracle's.

use std::cell::RefCell;

use proptest::prelude::*;
use proptest::test_runner::{Config, TestRunner};
use serde_json::{Value, json};
use tidewater::client::Client;
use tidewater_workload::{Change, Part, Recipe, Shape, Workload};

use crate::auditor::Auditor;
use crate::cluster::{self, block_on, csv};

const SIZES: [u16; 4] = [1, 2, 3, 5];

struct Run {
    cluster: crate::cluster::Watched,
    client: Client,
    auditor: Auditor,
    open: u64,
}

impl Run {
    fn on(nodes: u16) -> Self {
        let (cluster, client) = cluster::start(nodes);
        Self { cluster, auditor: Auditor::new(&client), client, open: 0 }
    }

    /// Sends them all before checking any, so that look-ups are of epochs that others have followed.
    fn epochs(&mut self, epochs: &[Vec<Change>]) {
        for changes in epochs {
            for (node, batch) in changes.chunks(changes.len() / 3 + 1).enumerate() {
                let producer = self.client.shifted(node).producer("links", &node.to_string());
                block_on(producer.send(self.open, Some(self.open), &csv(batch))).unwrap();
            }
            block_on(self.client.close(self.open)).unwrap();
            self.open += 1;
        }
        for (changes, next) in epochs.iter().zip(epochs.iter().cycle().skip(1)) {
            self.auditor.check_epoch(changes);
            let touched = changes.first().into_iter().chain(next.last());
            touched.for_each(|change| self.auditor.check_account(change.from));
        }
    }
}

/// Thirty epochs take in a surge at the hot account, and the largest ring's renaming and back.
fn check_shape(shape: Shape) {
    for nodes in SIZES {
        let workload = Workload::new(Recipe::new(shape, 0.0001, nodes.into())).unwrap();
        let epochs: Vec<_> = (0..30).map(|epoch| workload.changes(epoch, Part::WHOLE)).collect();
        let mut run = Run::on(nodes);
        epochs.chunks(5).for_each(|epochs| run.epochs(epochs));
        run.auditor.check_account(workload.hot_account());
    }
}

#[test]
fn payments_match_the_oracle() {
    check_shape(Shape::Payments);
}

#[test]
fn identities_match_the_oracle() {
    check_shape(Shape::Identity);
}

/// Links among so few accounts that they repeat and go negative, or a chain of up to 300 hops.
fn any_epoch() -> impl Strategy<Value = Vec<Change>> {
    let account = || (0..12u64).prop_map(|id| id.wrapping_sub(2));
    let delta = || prop_oneof![Just(1i8), Just(-1)];
    let link = |(from, to, delta)| Change { from, to, delta };
    let scattered = prop::collection::vec((account(), account(), delta()).prop_map(link), 0..30);
    let chain = (0..100u64, 1..300u64, delta()).prop_map(move |(first, hops, delta)| {
        (first..first + hops).map(|from| link((from, from + 1, delta))).collect()
    });
    prop_oneof![2 => scattered, 1 => chain]
}

#[test]
fn any_small_graph_matches_the_oracle() {
    for nodes in SIZES {
        let run = RefCell::new(Run::on(nodes));
        // One cluster serves every case, so a failure is reported as it was found, not shrunk.
        let config = Config { cases: 12, max_shrink_iters: 0, ..Config::default() };
        let outcome = TestRunner::new(Config { failure_persistence: None, ..config }).run(
            &prop::collection::vec(any_epoch(), 1..8),
            |mut epochs| {
                let undo = |change: &Change| Change { delta: -change.delta, ..*change };
                epochs.push(epochs.iter().flatten().map(undo).collect());
                run.borrow_mut().epochs(&epochs);
                Ok(())
            },
        );
        outcome.unwrap_or_else(|failure| panic!("on {nodes} nodes: {failure}"));
    }
}

#[test]
fn a_chain_far_deeper_than_forty_is_followed_to_its_end() {
    let link = |from, to, delta| Change { from, to, delta };
    let chain = (1..600).map(|from| link(from, from + 1, 1)).collect();
    let epochs = [chain, vec![link(0, 600, 1)], vec![link(599, 600, -1)], vec![]];
    for nodes in SIZES {
        Run::on(nodes).epochs(&epochs);
    }
}

#[test]
fn an_account_s_links_are_listed_in_pages_as_of_any_retained_epoch() {
    let (mut run, link) = (Run::on(3), |from, to, delta| Change { from, to, delta });
    let first = vec![link(1, 2, 1), link(3, 1, 1), link(1, 3, 1), link(1, 4, 1), link(1, 5, -1)];
    run.epochs(&[first, vec![link(2, 1, -1), link(1, 3, -1)]]);
    let links = |query: &str| -> Value {
        let url = format!("http://{}/v1/accounts/1/links?{query}", run.cluster.addresses()[0]);
        let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
        let mut page: Value =
            serde_json::from_slice(&http.get(url).send().unwrap().bytes().unwrap()).unwrap();
        assert!(page.as_object_mut().unwrap().remove("closed_at").unwrap().is_string());
        page
    };
    let to = |to: &str, sum: u8| json!({"from": "1", "to": to, "sum": sum, "until": null});
    let page = |epoch: u8, links: &[Value], next: Option<&str>| json!({"epoch": epoch, "links": links, "next": next});
    assert_eq!(links("epoch=0&limit=2"), page(0, &[to("2", 1), to("3", 2)], Some("3")));
    assert_eq!(links("epoch=0&limit=2&after=3"), page(0, &[to("4", 1)], None));
    assert_eq!(links("epoch=1"), page(1, &[to("3", 1), to("4", 1)], None));
}

#[test]
fn a_later_page_that_names_no_epoch_is_refused() {
    let mut run = Run::on(1);
    run.epochs(&[(2..6).map(|to| Change { from: 1, to, delta: 1 }).collect()]);
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    for route in ["rings/1/members", "accounts/1/links"] {
        let get = |query: &str| {
            let url = format!("http://{}/v1/{route}?{query}", run.cluster.addresses()[0]);
            let reply = http.get(url).send().unwrap();
            (reply.status().as_u16(), reply.text().unwrap())
        };
        assert_eq!((get("limit=2").0, get("limit=2&after=3&epoch=0").0), (200, 200), "{route}");
        let (status, body) = get("limit=2&after=3");
        assert!(status == 400 && body.contains("`after` needs `epoch`"), "{route}: {body}");
    }
}
