# A job change kept collections that the old functions had made

**Fixed.** The cluster refuses such a job change before anything changes.

**How it showed.** By reading the design. Take a job that sums amounts, and has been paid 5. After a `change-job` to a
build that doubles each amount, a payment of 7 makes the total 19. The old build gives 12 from scratch, and the new
one 24.

**Cause.** A job change restores the old build's keyed states. For collections those are indexes, aggregates and
outputs, which hold the old functions' results. Their names were checked, but an edited closure changes no name.

**Fix.** The node that takes the request builds its own dataflow once more, and refuses if a collection in it keeps
state. The running job decides, so a job that was written with streams can still change to one with collections.

A halted job may have no digest for an `upgrade` to compare, and nor may a backup. For those we first had a flag,
`--same-so-far`, by which the operator declared that the kept results still hold. Nothing checked it, so the doubling
build still gave 19. It has given way to `--same-as OLD_PROGRAM`, which runs both programs from scratch on 500 samples
of made-up rows. The command does that, and not a node, since the old build may crash or hang on a sample.

That is evidence, and no proof. A sum of 5 looks the same whether 5 was paid, or 2 and 3. So no check can tell, from
what is kept, whether a build that differs only for one amount would have given it. It also errs the other way: it
refuses a build that differs only for rows that have not come yet, and a job that makes nothing of made-up rows.

Rebuilding was the other option. It needs all input as it was sent, since the function that makes a row of a record may
be the one that changed, and records do not cancel as rows do.

**Test.** `collections.rs` in the suite `builds`.
