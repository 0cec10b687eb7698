//! No other user can read the data, and a command that root runs leaves a folder to its owner.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use crate::program::Site;

/// A file, or a folder and all that it holds.
pub fn tree(path: &Path) -> Vec<PathBuf> {
    let inside = fs::read_dir(path).into_iter().flatten().flat_map(|it| tree(&it.unwrap().path()));
    inside.chain([path.to_owned()]).collect()
}

/// Each file must be private by itself, since a node cannot close a volume that is root's.
fn assert_private(path: &Path) {
    for path in tree(path) {
        assert_eq!(path.metadata().unwrap().mode() & 0o077, 0, "{path:?}");
    }
}

fn open_up(paths: Vec<PathBuf>, mode: u32) {
    paths.iter().for_each(|it| fs::set_permissions(it, Permissions::from_mode(mode)).unwrap());
}

#[test]
fn all_that_a_node_or_a_salvage_writes_is_private() {
    let (site, node) = Site::with_one_node(1);
    site.load();
    drop(node);
    site.run("init new --nodes 1 --workers 1 --port PORT --epoch-every manual");
    site.run("salvage new data-0");
    for name in ["data-0", "new/node-0", "new/salvage.json"] {
        assert_private(&site.path(name));
    }

    fs::remove_file(site.path("new/node-0/owner")).unwrap();
    let mut up = site.spawn("up new");
    crate::program::wait_until("it has quarantined its log", || {
        site.path("new/node-0/quarantine/1/tidewater-log").exists()
    });
    assert_private(&site.path("new/node-0/quarantine"));
    assert_private(&site.path("new/node-0.log"));
    up.signal("KILL");
    up.wait();
}

#[test]
fn a_start_makes_old_files_private_unless_a_group_has_been_let_into_the_folder() {
    let (site, node) = Site::with_one_node(1);
    let folder = site.path("data-0");
    drop(node);
    let note = folder.join("tidewater-clock");
    std::fs::remove_file(&note).ok();
    open_up(tree(&folder), 0o755);
    let node = site.node(0);
    site.wait_until_ready(0);
    site.load();
    // A running node writes it a moment after it is ready, if the machine tells its boots apart.
    for _ in (0..100).take_while(|_| !note.exists()) {
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    drop(node);
    for path in tree(&folder) {
        assert_eq!(path.metadata().unwrap().mode() & 0o047, 0o040, "{path:?}");
    }

    open_up(tree(&folder), 0o755);
    open_up(vec![folder.clone()], 0o700);
    let node = site.node(0);
    site.wait_until_ready(0);
    drop(node);
    assert_private(&folder);
}
