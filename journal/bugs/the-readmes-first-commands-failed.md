# The README's first commands failed

**Fixed.**

**How it showed.** In a fresh clone, `cargo run --release -- demo` stopped with "could not determine which binary to
run". Once that was mended, `status` straight after `up &` gave up once, on a machine with a load average of 50.

**Cause.** Both example jobs named a default program, so Cargo had three. The test of the documents put the built
program in the command's place, and could not notice. `status` allowed 3 s for everything, so that a mistyped address is
soon reported, and the new cluster had no leader yet by then.

**Fix.** Only `tidewater` is a default program. `status` allows 3 s to reach a node, and then 15 s for a majority.

**Test.** The step `documents` runs the commands as they are written, and
`status_waits_for_a_cluster_that_takes_seconds_to_form`.

**Cost.** `status` takes 15 s to report a cluster that has no majority. It took 3.
