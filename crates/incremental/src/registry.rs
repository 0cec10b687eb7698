//! What the collections of one worker share while its dataflow is being built.
//!
//! Keyed states are numbered in the order in which they are made. A build with other operators would
//! find a state missing or meant for another operator, and give wrong answers. So the list of states
//! is saved too, and the job fails if it is restored with another list.
//!
//! The list ends with the *revisions* under which the cluster began. A revision changes what states hold, but
//! no result, so a cluster that began without one goes on without it.

use std::any::Any;
use std::cell::{LazyCell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use tidewater_dataflow::{
    BuildError, Dataflow, Reads, Retention, Scope, State, Stream, TestCluster, Watch,
};

use crate::fingerprints::Fingerprints;

/// Whether `dataflow` has collections that keep what its functions made of earlier epochs' rows, as
/// indexes, aggregates and outputs do. It is built once more to find out.
pub fn keeps_derived_state(dataflow: Dataflow) -> Result<bool, BuildError> {
    let keeps = Arc::new(AtomicBool::new(false));
    let found = Arc::clone(&keeps);
    let inspect = move |scope: &Scope| {
        dataflow(scope);
        let registry = Registry::of(scope);
        let names = registry.names.lock().expect("nothing panics with this lock");
        found.store(!names.is_empty(), Ordering::Relaxed);
    };
    TestCluster::new(inspect, 1, 2, 0)?;
    Ok(keeps.load(Ordering::Relaxed))
}

/// Those of the collections that have been made in `scope`.
pub fn fingerprints(scope: &Scope) -> Fingerprints {
    Registry::of(scope).fingerprints.clone()
}

pub(crate) struct Registry {
    pub fingerprints: Fingerprints,
    names: Arc<Mutex<Vec<String>>>,
    revisions: Arc<Mutex<BTreeSet<String>>>,
    saved: State<(), Vec<String>>,
    retention: OnceCell<Retention>,
    inherited: RefCell<Vec<Inherited>>,
}

/// A stream that a [predecessor](crate::predecessor) adds to the input or the feed of this name.
type Inherited = (End, String, Box<dyn Any>);

/// Where changes enter or leave a dataflow.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum End {
    Input,
    Feed,
}

impl Registry {
    pub fn of(scope: &Scope) -> Rc<Self> {
        scope.shared(|| {
            // A trace does not say which epoch a change came in, so it must hold none from the future.
            scope.run_epochs_singly();
            let registry = Self {
                fingerprints: Fingerprints::default(),
                names: Arc::default(),
                revisions: Arc::default(),
                saved: scope.local("collections"),
                retention: OnceCell::new(),
                inherited: RefCell::default(),
            };
            check_saved_names(scope, &registry);
            registry
        })
    }

    /// A new name for the state of an operator of this `kind`.
    pub fn name(&self, kind: &str) -> String {
        let mut names = self.names.lock().expect("nothing panics with this lock");
        let name = format!("{kind} {}", names.len() + 1);
        names.push_mut(name).clone()
    }

    /// Tells whether this cluster has the named revision. Ask only once rows flow, which is after any restore.
    pub fn revision(&self, name: &'static str) -> impl Fn() -> bool + Send + use<> {
        self.revisions.lock().expect("nothing panics with this lock").insert(name.into());
        let saved = self.saved.clone();
        let has_it = LazyCell::new(move || {
            saved.lock().get(&()).is_none_or(|list| list.iter().any(|it| it == name))
        });
        move || *has_it
    }

    pub fn bequeath<T: 'static>(&self, end: End, name: &str, changes: &Stream<T>) {
        self.inherited.borrow_mut().push((end, name.into(), Box::new(changes.clone())));
    }

    /// These `changes`, and any that were bequeathed to them.
    pub fn with_inherited<T: Clone + Send + 'static>(
        &self,
        end: End,
        name: &str,
        changes: Stream<T>,
    ) -> Stream<T> {
        let inherited = self.inherited.borrow();
        inherited.iter().filter(|it| it.0 == end && it.1 == name).fold(
            changes,
            |all, (.., more)| {
                let more = more.downcast_ref();
                all.concat(more.unwrap_or_else(|| {
                    panic!("the predecessor's rows for `{name}` are of another type")
                }))
            },
        )
    }

    /// Says for which past epochs all the outputs keep their rows.
    pub fn retention(&self, scope: &Scope) -> Retention {
        let promised = || scope.retention("retention of outputs", Reads::LookUps);
        self.retention
            .get_or_init(|| scope.with_longer_history(promised(), "sizes of outputs"))
            .clone()
    }
}

fn check_saved_names(scope: &Scope, registry: &Registry) {
    let (names, revisions) = (Arc::clone(&registry.names), Arc::clone(&registry.revisions));
    let (saved, closes) = (registry.saved.clone(), scope.epochs());
    let mut operator = closes.scope().operator("collections");
    let mut closes = operator.input(&closes, Watch::Nothing);
    operator.build(move |_| {
        for _close in &mut closes {
            let names = names.lock().expect("nothing panics with this lock").clone();
            let revisions = revisions.lock().expect("nothing panics with this lock").clone();
            let mut saved = saved.lock();
            match saved.get(&()) {
                None => drop(saved.insert((), names.into_iter().chain(revisions).collect())),
                Some(saved) => assert!(
                    saved.iter().filter(|&it| !revisions.contains(it)).eq(&names),
                    "the checkpoint holds the collections {saved:?}, but this job has {names:?}: \
                     go back to the job that wrote it, and load the input into a new cluster for \
                     this one",
                ),
            }
        }
    });
}
