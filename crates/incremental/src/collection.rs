//! The methods with which a job describes its collections. They only wire operators together.

use std::any::Any;
use std::cell::OnceCell;
use std::cmp::Ordering;
use std::rc::Rc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_dataflow::{Feedback, Limit, Record, Scope, Stream, Time, Watch};

use crate::change::{Data, consolidate, plus, times};
use crate::distinct::distinct;
use crate::index::Index;
use crate::join::join;
use crate::output::{OutputRow, output};
use crate::reduce::{Values, reduce};
use crate::registry::{End, Registry};
use crate::settle::settle;
use crate::stamp::Depth;

/// A sum is kept as three sums of digits of this many bits, so that only its total can overflow.
const DIGIT_BITS: u8 = 22;

/// Rows that change from epoch to epoch. Each has a *count*, which is the sum of its deltas so far, and
/// is *present* while that is above zero.
///
/// Functions given to a collection must be pure. They may also be shown rows that cancel within an
/// epoch, such as a join's pair of a row that comes with one that goes.
#[derive(Clone)]
pub struct Collection<D> {
    changes: Stream<(D, i64)>,
    form: Form,
    /// For pairs, their `Index` by key, once any operator has needed it.
    index: Rc<OnceCell<Box<dyn Any>>>,
    /// The same rows in the scope around this one, whose index serves here too.
    outer: Option<Rc<Self>>,
}

/// What is known about a collection, which spares later operators some work.
#[derive(Clone, Copy, PartialEq)]
enum Form {
    Any,
    /// A row changes at most once at each time, and always on the same worker.
    Consolidated,
    /// Besides, every count is 0 or 1.
    Distinct,
}

/// Inputs, outputs, and operators on whole rows.
impl<D: Data> Collection<D> {
    /// The collection that these `(row, delta)` add up to.
    pub fn new(changes: &Stream<(D, i64)>) -> Self {
        Self { changes: changes.clone(), form: Form::Any, index: Rc::default(), outer: None }
    }

    /// The collection that the input called `name` adds up to. `change` gives each record's row and delta.
    pub fn input<T: Record, N: Into<i64>>(
        scope: &Scope,
        name: &str,
        change: impl Fn(T) -> (D, N) + Send + 'static,
    ) -> Self {
        let changes = scope.input(name).map(move |record| {
            let (row, delta) = change(record);
            (row, delta.into())
        });
        Self::new(&Registry::of(scope).with_inherited(End::Input, name, changes))
    }

    /// Publishes the rows that are present, each once, as the output called `name`. The job serves it
    /// once `Job::collection` has named its columns.
    pub fn output(&self, name: &str)
    where
        D: OutputRow,
    {
        output(&self.changes, name);
    }

    /// The stream of `(row, delta)`, for operators of your own.
    pub fn changes(&self) -> &Stream<(D, i64)> {
        &self.changes
    }

    /// The scope that this collection is in.
    pub fn scope(&self) -> &Scope {
        self.changes.scope()
    }

    /// Turns each row into another. The counts of rows that become equal are added.
    pub fn map<E: Data>(&self, logic: impl Fn(D) -> E + Send + 'static) -> Collection<E> {
        Collection::new(&self.changes.map(move |(row, delta)| (logic(row), delta)))
    }

    /// Turns each row into any number of others.
    pub fn flat_map<I: IntoIterator<Item: Data>>(
        &self,
        logic: impl Fn(D) -> I + Send + 'static,
    ) -> Collection<I::Item> {
        let each = move |(row, delta)| logic(row).into_iter().map(move |row| (row, delta));
        Collection::new(&self.changes.flat_map(each))
    }

    /// Keeps the rows for which `keep` is true.
    pub fn filter(&self, keep: impl Fn(&D) -> bool + Send + 'static) -> Self {
        Self::new(&self.changes.filter(move |(row, _)| keep(row))).known_as(self.form)
    }

    /// Adds the counts of `other` to these.
    pub fn concat(&self, other: &Self) -> Self {
        let scope = self.inner_scope(other);
        Self::new(&self.enter(scope).changes.concat(&other.enter(scope).changes))
    }

    /// Changes the sign of every count, so that [`concat`](Self::concat) subtracts.
    pub fn negate(&self) -> Self {
        Self::new(&self.changes.map(|(row, delta)| (row, times(delta, -1))))
    }

    /// Each row that is present, once.
    pub fn distinct(&self) -> Self {
        match self.form {
            Form::Distinct => self.clone(),
            _ if self.scope().parent().is_none() => {
                Self::new(&distinct(&self.changes)).known_as(Form::Distinct)
            }
            _ => self.distinct_keys().map(|(row, ())| row).known_as(Form::Distinct),
        }
    }

    /// Each row whose count is not zero, with that count.
    pub fn count(&self) -> Collection<(D, i64)> {
        self.map(|row| (row, ()))
            .combined()
            .reduce_as("count", |_, mut counts| counts.next_signed().map(|it| it.1))
    }

    /// The same collection, with each row's changes summed before they go on. That takes a wait for
    /// the whole cluster, and can spare a costly operator changes that cancel.
    pub fn consolidate(&self) -> Self {
        if self.form != Form::Any {
            return self.clone();
        }
        let router = self.scope().router();
        let together = self.changes.send_to(move |(row, _)| router.worker_for(row));
        Self::new(&settle(&together)).known_as(Form::Consolidated)
    }

    fn distinct_keys(&self) -> Collection<(D, ())> {
        if self.form == Form::Distinct || self.scope().parent().is_none() {
            return self.distinct().map(|row| (row, ()));
        }
        self.map(|row| (row, ())).first("distinct", |()| ())
    }

    /// Sums each batch where it is, so that a busy key sends its worker few changes.
    fn combined(&self) -> Self {
        Self::new(&self.changes.map_batches("combine", |mut changes| {
            consolidate(&mut changes);
            changes
        }))
    }

    fn known_as(self, form: Form) -> Self {
        Self { form, ..self }
    }
}

/// Operators on `(key, value)`. All that are called on one collection, or its clones, share one index.
impl<K: Data, V: Data> Collection<(K, V)> {
    /// Pairs each value with each of `other`'s that has the same key. Their counts are multiplied.
    pub fn join<W: Data>(&self, other: &Collection<(K, W)>) -> Collection<(K, (V, W))> {
        self.join_map(other, |key, one, other| (key.clone(), (one.clone(), other.clone())))
    }

    /// Like [`join`](Self::join), but gives what `logic` makes of each key and pair.
    pub fn join_map<W: Data, E: Data>(
        &self,
        other: &Collection<(K, W)>,
        logic: impl Fn(&K, &V, &W) -> E + Send + 'static,
    ) -> Collection<E> {
        self.join_flat_map(other, move |key, one, other| [logic(key, one, other)])
    }

    /// Like [`join_map`](Self::join_map), with any number of rows for each pair.
    pub fn join_flat_map<W: Data, I: IntoIterator<Item: Data>>(
        &self,
        other: &Collection<(K, W)>,
        logic: impl Fn(&K, &V, &W) -> I + Send + 'static,
    ) -> Collection<I::Item> {
        let scope = self.inner_scope(other);
        Collection::new(&join(&self.enter(scope).index(), &other.enter(scope).index(), logic))
    }

    /// Keeps the rows whose keys are present in `keys`. Their counts do not change.
    pub fn semijoin(&self, keys: &Collection<K>) -> Self {
        self.join_map(&keys.distinct_keys(), |key, value, ()| (key.clone(), value.clone()))
    }

    /// Keeps the rows whose keys are not present in `keys`.
    pub fn antijoin(&self, keys: &Collection<K>) -> Self {
        // Without the wait, later functions would be shown every row that is left out.
        self.concat(&self.semijoin(keys).negate()).consolidate()
    }

    /// For each key that has a value present, pairs the key with each result of `logic`.
    ///
    /// A change to a key costs as much as the values that `logic` reads and the results that it gives.
    ///
    /// ```
    /// # use tidewater_incremental::Collection;
    /// fn three_smallest(amounts: &Collection<(u64, u32)>) -> Collection<(u64, u32)> {
    ///     amounts.reduce(|_account, amounts| Vec::from_iter(amounts.take(3).map(|(it, _count)| *it)))
    /// }
    /// ```
    pub fn reduce<I: IntoIterator<Item: Data>>(
        &self,
        logic: impl Fn(&K, Values<V>) -> I + Send + 'static,
    ) -> Collection<(K, I::Item)> {
        let results = self.reduce_as("reduce", move |key, values| {
            values.unless_empty().map(|values| logic(key, values)).into_iter().flatten()
        });
        results.known_as(Form::Consolidated)
    }

    /// Each key's smallest value that is present.
    pub fn min(&self) -> Self {
        self.first("min", V::clone)
    }

    /// Each key's largest value that is present.
    pub fn max(&self) -> Self {
        self.map(|(key, value)| (key, Descending(value))).first("max", |it| it.0.clone())
    }

    /// Each key's total of value times count. A key is left out if that and its total count are both
    /// zero. The job fails if a total does not fit in an `i64`.
    pub fn sum(&self) -> Collection<(K, i64)>
    where
        V: Into<i64>,
    {
        // The digit at a place becomes the count of that place. `None` counts the rows.
        let digits = self.changes.map_batches("combine", |mut changes| {
            changes.sort_unstable_by(|one, other| one.0.0.cmp(&other.0.0));
            let mut digits = Vec::new();
            for rows in changes.chunk_by(|one, other| one.0.0 == other.0.0) {
                for place in [None, Some(0u8), Some(1), Some(2)] {
                    let terms = rows.iter().map(|((_, value), delta)| {
                        let value: i64 = value.clone().into();
                        let digit =
                            |place: u8| value / (1 << (place * DIGIT_BITS)) % (1 << DIGIT_BITS);
                        times(place.map_or(1, digit), *delta)
                    });
                    let sum = terms.fold(0, plus);
                    digits.extend((sum != 0).then(|| ((rows[0].0.0.clone(), place), sum)));
                }
            }
            digits
        });
        Collection::new(&digits).reduce_as("sum", |_, mut digits| {
            let terms = std::iter::from_fn(|| digits.next_signed()).map(|(place, sum)| {
                place.map_or(0, |place| i128::from(sum) << (place * DIGIT_BITS))
            });
            terms.reduce(|total, term| total + term).map(|total| {
                i64::try_from(total).unwrap_or_else(|_| {
                    panic!("a sum of {total} does not fit in 64 bits: sum smaller values")
                })
            })
        })
    }

    fn first<W: Data>(&self, kind: &str, result: fn(&V) -> W) -> Collection<(K, W)> {
        self.reduce_as(kind, move |_, mut values| values.next().map(|(value, _)| result(value)))
    }

    /// The result is taken to be distinct, as it is if `logic` repeats nothing.
    fn reduce_as<I: IntoIterator<Item: Data>>(
        &self,
        kind: &str,
        logic: impl Fn(&K, Values<V>) -> I + Send + 'static,
    ) -> Collection<(K, I::Item)> {
        let index = reduce(&self.index(), kind, logic);
        let results = Collection::new(&index.changes()).known_as(Form::Distinct);
        results.index.get_or_init(|| Box::new(index));
        results
    }

    fn index(&self) -> Index<K, V> {
        let index = self.index.get_or_init(|| match &self.outer {
            Some(outer) => Box::new(outer.index().enter(self.scope())),
            None => Box::new(Index::of(&self.changes)),
        });
        index.downcast_ref::<Index<K, V>>().expect("it was made for these rows").clone()
    }
}

/// Loops.
impl<D: Data> Collection<D> {
    /// Applies `body` to this collection, then to its result, and so on until that no longer changes.
    /// If it is still changing after the `limit`, the job fails with the loop's name and the epoch.
    ///
    /// `body` may use collections from outside the loop, and may have loops of its own.
    pub fn iterate(&self, name: &str, limit: Limit, body: impl FnOnce(&Self) -> Self) -> Self {
        let inner = self.scope().new_loop(name, limit);
        let (variable, current) = Variable::starting_as(self, &inner);
        let next = body(&current).enter(&inner).consolidate();
        variable.set(&next);
        next.leave()
    }

    /// This collection inside a loop, where it is the same at every iteration. An operator on two
    /// collections does this by itself for the outer one.
    ///
    /// # Panics
    /// If `inner` is neither this collection's scope nor inside it.
    pub fn enter(&self, inner: &Scope) -> Self {
        if inner == self.scope() {
            return self.clone();
        }
        let outer = self.enter(&inner.parent().expect(
            "a collection is used outside its loop: `leave` the loop first, or to nest another \
             loop in it, `enter` it with the collection that `iterate` is called on",
        ));
        let entered = Self::new(&outer.changes.enter(inner)).known_as(self.form);
        Self { outer: Some(Rc::new(outer)), ..entered }
    }

    /// Like [`enter`](Self::enter), but each row appears only from the `iteration` given for it. Letting
    /// likely winners in first saves the work on rows that would lose to them. Iterations at which
    /// nothing happens cost nothing, but they count towards the loop's limit.
    pub fn enter_at(&self, inner: &Scope, iteration: impl Fn(&D) -> u32 + Send + 'static) -> Self {
        let outer = self.enter(&inner.parent().expect("`enter_at` needs the scope of a loop"));
        let entered = outer.changes.enter(inner);
        Self::new(&entered.unary("enter_at", Watch::Nothing, move |input, output, _| {
            for (capability, mut changes) in input {
                changes.sort_unstable_by_key(|(row, _)| iteration(row));
                let outer = capability.time().truncated(capability.time().depth() - 1);
                for run in changes.chunk_by(|one, other| iteration(&one.0) == iteration(&other.0)) {
                    let iterations =
                        outer.iterations().iter().copied().chain([iteration(&run[0].0)]);
                    output.send(
                        &capability.delayed(Time::at(outer.epoch(), iterations)),
                        run.to_vec(),
                    );
                }
            }
        }))
    }

    /// What this collection holds once its loop has ended, in the scope around that loop.
    pub fn leave(&self) -> Self {
        // Most changes of one iteration are taken back by a later one.
        match self.form {
            Form::Any => Self::new(&self.changes.leave()).consolidate(),
            form => Self::new(&settle(&self.changes.leave())).known_as(form),
        }
    }

    /// The scope of whichever collection is in more loops.
    pub(crate) fn inner_scope<'a, E: Data>(&'a self, other: &'a Collection<E>) -> &'a Scope {
        let is_inner = Depth::of(self.scope()) > Depth::of(other.scope());
        if is_inner { self.scope() } else { other.scope() }
    }
}

/// A collection in a loop that is defined by the iteration before. Several of them in one loop give
/// mutual recursion.
///
/// ```
/// # use tidewater_dataflow::Limit;
/// # use tidewater_incremental::{Collection, Variable};
/// /// The nodes at the end of a walk of odd length from a root.
/// fn odd(roots: &Collection<u64>, edges: &Collection<(u64, u64)>) -> Collection<u64> {
///     let inner = roots.scope().new_loop("walks", Limit::Unlimited);
///     let ((next_even, even), (next_odd, odd)) = (Variable::new(&inner), Variable::new(&inner));
///     next_odd.set(&edges.semijoin(&even).map(|edge| edge.1).distinct());
///     next_even.set(&edges.semijoin(&odd).map(|edge| edge.1).concat(roots).distinct());
///     odd.leave()
/// }
/// ```
#[must_use = "nothing goes round the loop until the variable is set"]
pub struct Variable<D> {
    scope: Scope,
    feedback: Feedback<(D, i64)>,
    start: Option<Collection<D>>,
}

impl<D: Data> Variable<D> {
    /// A variable of the loop `inner`, and its collection, which is empty at iteration 0.
    pub fn new(inner: &Scope) -> (Self, Collection<D>) {
        assert!(inner.parent().is_some(), "a variable needs the scope of a loop: call `new_loop`");
        let (feedback, again) = inner.feedback();
        (Self { scope: inner.clone(), feedback, start: None }, Collection::new(&again))
    }

    /// Like [`new`](Self::new), but at iteration 0 it holds `start`, which is from outside the loop.
    pub fn starting_as(start: &Collection<D>, inner: &Scope) -> (Self, Collection<D>) {
        assert!(
            start.scope() != inner,
            "a variable must start as a collection from outside its loop"
        );
        let ((variable, again), start) = (Self::new(inner), start.enter(inner));
        (Self { start: Some(start.clone()), ..variable }, start.concat(&again))
    }

    /// Says that the variable holds, at each iteration, what `next` held at the one before.
    pub fn set(self, next: &Collection<D>) {
        // Changes that cancel would otherwise go round for ever.
        let next = next.enter(&self.scope).consolidate();
        let again = self.start.map_or(next.clone(), |start| next.concat(&start.negate()));
        self.feedback.connect(&again.changes);
    }
}

/// Sorts the largest value first. Borsh cannot encode the standard library's `Reverse`.
#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
struct Descending<V>(V);

impl<V: Ord> Ord for Descending<V> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.0.cmp(&self.0)
    }
}

impl<V: Ord> PartialOrd for Descending<V> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
