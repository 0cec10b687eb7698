//! A cluster that fails its test if any of its nodes has panicked, even if it has recovered since.
//!
//! The tests of the program and of the examples share this file.

#![allow(dead_code, reason = "each test program uses a part")]

mod unplanted;

use std::ops::{Deref, DerefMut};
use std::path::Path;
use std::sync::OnceLock;

use tidewater::Job;
use tidewater::local::{LocalCluster, Plan};

/// The first panic of this process outside the tests' own files. Nodes that are threads keep no log.
static UNPLANTED: OnceLock<String> = OnceLock::new();

pub struct Watched(Option<LocalCluster>);

impl Watched {
    pub fn start(program: &Path, plan: &Plan) -> Watched {
        Watched(Some(LocalCluster::processes(program, plan).unwrap()))
    }

    pub fn in_process(job: &Job, plan: &Plan) -> Watched {
        unplanted::on_panic(|panic| _ = UNPLANTED.set(panic));
        Watched(Some(LocalCluster::in_process(job, plan).unwrap()))
    }

    pub fn stop(mut self) {
        self.expect_no_panic();
        self.0.take().unwrap().stop();
    }

    fn expect_no_panic(&self) {
        assert_eq!(UNPLANTED.get(), None, "a node has panicked");
        let Some(cluster) = &self.0 else { return };
        for node in 0..cluster.addresses().len() as u16 {
            let log = std::fs::read(cluster.data_dir(node).with_extension("log"));
            let log = String::from_utf8_lossy(log.as_deref().unwrap_or_default());
            assert!(!log.contains("panicked at"), "a node has panicked: {log}");
        }
    }
}

impl Deref for Watched {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        self.0.as_ref().unwrap()
    }
}

impl DerefMut for Watched {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        self.0.as_mut().unwrap()
    }
}

impl Drop for Watched {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.expect_no_panic();
        }
    }
}
