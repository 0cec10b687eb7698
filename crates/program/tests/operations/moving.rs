//! A node's vote goes from its data folder to at most one copy, and never to an old one.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::process::Command;

use crate::private_files::tree;
use crate::program::{DIGEST, Site};

fn stopped_node() -> Site {
    let (site, _node) = Site::with_one_node(1);
    site.load();
    site
}

fn copy(site: &Site, from: &str, to: &str) {
    let paths = [from, to].map(|it| site.path(it));
    assert!(Command::new("cp").arg("-aT").args(paths).status().unwrap().success());
}

fn start_on(folder: &str) -> String {
    format!("node --config c/cluster.toml --id 0 --data {folder}")
}

fn assert_serves(site: &Site, folder: &str) {
    let _node = site.spawn(&start_on(folder));
    site.wait_until_ready(0);
    assert!(site.run("watch --to 127.0.0.1:PORT --from 0 --count 1").contains(DIGEST));
}

#[test]
fn a_backup_gets_no_vote() {
    let site = stopped_node();
    copy(&site, "data-0", "backup");
    assert_serves(&site, "data-0");
    site.run("release data-0");
    for command in
        ["vouch backup", "vouch backup --from data-0", "vouch backup --request", "release backup"]
    {
        site.refuse(command, "may be old");
    }
}

#[test]
fn a_copy_that_was_cut_short_gets_no_vote_and_a_whole_one_still_does() {
    let site = stopped_node();
    site.run("release data-0");
    let harms: [fn(&std::path::Path) -> std::io::Result<()>; 3] = [
        |segment| fs::remove_file(segment),
        |segment| fs::write(segment, []),
        |segment| fs::write(segment, vec![0; segment.metadata()?.len() as usize]),
    ];
    for harm in harms {
        copy(&site, "data-0", "new");
        let mut segments = fs::read_dir(site.path("new/tidewater-fragments")).unwrap();
        harm(&segments.next().unwrap().unwrap().path()).unwrap();
        site.refuse("vouch new", "copy it again");
        site.refuse("vouch new --request", "copy it again");
        fs::remove_dir_all(site.path("new")).unwrap();
    }
    copy(&site, "data-0", "new");
    site.run("vouch new");
    assert_serves(&site, "new");
}

#[test]
fn of_a_released_folder_and_all_its_copies_only_one_ever_runs() {
    let site = stopped_node();
    site.run("release data-0");
    ["first", "second"].iter().for_each(|it| copy(&site, "data-0", it));
    site.run("release data-0");
    ["data-0", "first"].iter().for_each(|it| site.refuse(&start_on(it), "run `vouch`"));
    site.refuse("vouch first --from second", "not the original");
    site.run("vouch first");
    site.run("vouch first");
    assert_serves(&site, "first");

    copy(&site, "data-0", "later");
    for command in
        ["vouch second", "vouch later", "vouch data-0", "release data-0", &start_on("data-0")]
    {
        site.refuse(command, "vote has gone");
    }
    // Nor does it help to put the original back as it was before it gave its vote away.
    copy(&site, "second", "data-0");
    site.refuse("vouch second", "not the original");
}

#[test]
fn a_move_that_is_called_off_leaves_its_copies_no_vote() {
    let site = stopped_node();
    site.run("release data-0");
    copy(&site, "data-0", "old");
    site.run("vouch data-0");
    assert_serves(&site, "data-0");
    site.refuse("vouch old", "not released");
    site.run("release data-0");
    site.refuse("vouch old", "as it was last released");
}

#[test]
fn a_ticket_from_another_machine_is_good_only_for_the_copy_that_asked() {
    let site = stopped_node();
    site.run("release data-0");
    fs::rename(site.path("data-0"), site.path("far")).unwrap();
    copy(&site, "far", "data-0");
    let request = site.run("vouch data-0 --request").trim().to_owned();
    site.refuse("vouch data-0", &format!("--to {request}"));
    copy(&site, "data-0", "backup");

    site.refuse(&format!("release far --to {}", &request[1..]), "mistyped");
    let [ticket, again] = [(); 2].map(|()| site.run(&format!("release far --to {request}")));
    assert_eq!(ticket, again);
    let accept = format!("vouch data-0 --ticket {}", ticket.trim());
    site.run(&accept);
    assert_serves(&site, "data-0");

    copy(&site, "backup", "data-0");
    site.refuse(&accept, "for another copy");
    site.refuse("vouch data-0 --from far", "vote has gone");
}

/// Any other user can only check that the folders stay its own.
#[test]
fn root_leaves_the_folders_to_their_owner() {
    let site = stopped_node();
    site.run("init new --nodes 1 --workers 1 --port PORT");
    let user = Some(rustix::process::geteuid().as_raw()).filter(|&it| it != 0).unwrap_or(61234);
    let all_of = |names: &[&str]| Vec::from_iter(names.iter().flat_map(|it| tree(&site.path(it))));
    all_of(&["data-0", "new"]).iter().for_each(|it| chown(it, Some(user), None).unwrap());
    site.run("release data-0");
    copy(&site, "data-0", "moved");
    site.run("vouch moved");
    site.run("salvage new data-0");
    for path in all_of(&["data-0", "moved", "new"]) {
        assert_eq!(path.metadata().unwrap().uid(), user, "{path:?}");
    }
}

#[test]
fn a_copy_of_a_folder_that_was_salvaged_for_another_host_gets_its_vote() {
    let site = stopped_node();
    site.run("init new --hosts a.test --workers 1");
    site.run("salvage new data-0");
    copy(&site, "new/node-0", "delivered");
    site.run("vouch delivered");
    site.refuse("vouch new/node-0", "vote has gone");
}
