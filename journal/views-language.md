# The language of views

**Clients and operators.** The parser, binder and evaluator of views exist as a patch, and equal PostgreSQL. No table is
stored yet, and nothing is within a user's reach.

## The problem

A fraud team scores a ring by its amounts and its new accounts. Today that needs a job in Rust, which loses alerts and
evidence. An earlier study chose a small SQL that sums tables by ring, in which no view can fail or multiply rows.

## What the patch has

[`experiments/views.patch`](../experiments/views.patch) adds the crate `sql`, of about 1,100 lines, which knows no
engine. `parse` gives a statement that can be logged. `Catalog::apply` binds it. A view then says what a table's row
adds to its account's sums, and what row a ring's sums give. The sums can be subtracted, so the engine needs nothing
more.

- **The library reads only the expressions.** Its own parser of queries takes many clauses, each of which the binder
  would have to refuse. So the few clauses are asked for in turn, and only screened tokens reach it.
- **Each number has a bound,** worked out from its expression, with 2⁴⁰ rows to a group. One that could pass 126 bits is
  refused, so the evaluator has no errors.
- **A union's branch selects a row, and the outer query reads that.** Putting the branch's expressions in place of their
  names could have made a plan of millions of nodes from 8 KiB.

## Against PostgreSQL 15

`against_postgres.py` drew 64,000 views over 40 sets of rows, three quarters of them mutated. The rows had extreme
numbers, and times within a millisecond of each window's edge. Of the 24,104 views that were accepted, 21,356 were
equal, 13,560 of those with rows, and none differed. PostgreSQL overflowed on the other 2,748, which are thus unchecked.

It found one bug: the library passes over a `FILTER` that no condition follows. It checks one moment for each set of
rows, and no history.

## What remains

1. Tables as pages in the job, with their memory in the budget, and the input `statements`.
2. Sums by ring, through the code that counts flags and kinds.
3. `tidewater sql`, outputs, feeds and look-ups. The conditions of `--where` should then share this crate's screen.
