//! A node whose hypervisor says that it was loaded from a snapshot. A file stands in for the device.

use std::fs::File;
use std::os::unix::fs::FileExt;

use reqwest::Method;

use crate::program::{DIGEST, Running, Site, status, wait_until};

fn set_counter(site: &Site, counter: u64) {
    let mut page = [0; 4096];
    page[..4].copy_from_slice(&0x4b4c_4356_u32.to_le_bytes());
    page[24..32].copy_from_slice(&0x300_u64.to_le_bytes());
    page[104..112].copy_from_slice(&counter.to_le_bytes());
    let device = File::options().create(true).write(true).truncate(false).open(site.path("clock"));
    device.unwrap().write_all_at(&page, 0).unwrap();
}

fn watchful_node(site: &Site, id: u16) -> Running {
    site.node_with(id, &[("TIDEWATER_VMCLOCK", "clock")])
}

#[test]
fn a_node_that_was_loaded_from_a_snapshot_acknowledges_nothing_and_its_folder_is_then_a_copy() {
    let site = Site::new();
    site.run("init c --nodes 1 --workers 1 --port PORT --epoch-every manual");
    let mut blind = watchful_node(&site, 0);
    assert!(!blind.wait().success() && blind.output().contains("no count of snapshots"));
    set_counter(&site, 7);
    let mut node = watchful_node(&site, 0);
    site.wait_until_ready(0);
    site.load();

    set_counter(&site, 8);
    let batch = site.request(0, Method::PUT, "/v1/inputs/links/batches/late/0");
    assert_ne!(status(batch.body("from,to,delta\n3,4,1\n")), 200);
    assert!(!node.wait().success() && node.output().contains("from a snapshot"));
    let node = watchful_node(&site, 0);
    wait_until("it says why it waits", || node.output().contains("is a copy"));

    // Nobody can show that it was only suspended, though its folder is whole.
    drop(node);
    site.refuse("vouch data-0", "salvage");
    tidewater::testing::pass_off_as_original(&site.path("data-0")).unwrap();
    let _node = watchful_node(&site, 0);
    site.wait_until_ready(0);
    assert!(site.run("watch --to 127.0.0.1:PORT --from 0 --count 1").contains(DIGEST));
}

#[test]
fn with_a_majority_of_others_it_needs_only_a_restart() {
    let site = Site::new();
    site.run("init c --nodes 3 --workers 3 --port PORT --epoch-every manual");
    set_counter(&site, 0);
    let (mut node, _others) = (watchful_node(&site, 0), [site.node(1), site.node(2)]);
    site.wait_until_ready(0);
    set_counter(&site, 1);
    node.wait();
    let _node = watchful_node(&site, 0);
    site.wait_until_ready(0);
    assert!(!site.path("data-0/quarantine").exists());
}
