//! A `resume` calls off a handover whose request is still on its way.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{fs, thread};

use crate::job::Version::{Doubled, First};
use crate::site::Site;

/// Makes the folder `far`, whose requests for a handover wait at a relay until `gate` is set. The
/// receiver is told of each.
fn hold_handovers(site: &Site, gate: Arc<OnceLock<()>>) -> Receiver<()> {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (node, relay) = (format!("127.0.0.1:{}", site.port), listener.local_addr().unwrap());
    let config = fs::read_to_string(site.dir().join("c/cluster.toml")).unwrap();
    // A node that is not behind the relay would be turned to, if this test were slow.
    let config = &config[..config.match_indices("[[node]]").nth(1).unwrap().0];
    fs::create_dir(site.dir().join("far")).unwrap();
    fs::write(site.dir().join("far/cluster.toml"), config.replace(&node, &relay.to_string()))
        .unwrap();

    let (held, is_held) = mpsc::channel();
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let Ok(mut server) = TcpStream::connect(&node) else { continue };
            let (mut from, mut to) = (server.try_clone().unwrap(), client.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut from, &mut to).and(to.shutdown(Shutdown::Both)));
            let (held, gate, mut bytes) = (held.clone(), gate.clone(), [0; 4096]);
            thread::spawn(move || {
                while let Ok(count @ 1..) = client.read(&mut bytes) {
                    if bytes[..count].starts_with(b"POST /v1/build ") {
                        held.send(()).ok();
                        gate.wait();
                    }
                    server.write_all(&bytes[..count]).ok();
                }
            });
        }
    });
    is_held
}

#[test]
fn a_handover_that_a_node_reads_only_after_a_resume_is_refused_until_it_is_run_again() {
    let site = Site::new();
    let _nodes = site.form(First);
    site.pay(0, 5);
    let gate = Arc::new(OnceLock::new());
    let is_held = hold_handovers(&site, gate.clone());
    let mut command = site.spawn(Doubled, "change-job far --keep-open");
    assert!(is_held.recv_timeout(Duration::from_secs(90)).is_ok(), "{}", command.output());
    site.run(First, "resume c");
    gate.set(()).unwrap();
    assert!(!command.succeeds(), "the handover went on");
    assert!(command.output().contains("a `resume` has overtaken"), "{}", command.output());
    site.run(Doubled, "change-job c --keep-open");
}
