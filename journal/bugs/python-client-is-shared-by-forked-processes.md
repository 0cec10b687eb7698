# After `fork`, the Python client loses batches and gives other accounts' rings

**Fixed.** Connections, locks, sessions and the window now belong to one process, and a child makes its own.

A child inherited its parent's session and counter, so batch ids collided and equal rows were applied once. It also
inherited the open sockets, so each process read whichever reply came first. A `multiprocessing.Pool` of four lost 8 of
1,200 acknowledged batches, and a quarter of its look-ups gave another account's ring. The manual only advised against
it.

`PerProcess` holds each such value, and pickles as the way to make it, which also serves `spawn`. What the client knows
is inherited on purpose: a child that forgot the cluster's id, the newest chain or the unknown batches could report
`Refused` for a batch that was applied. A process is recognised by its id together with a count of forks. The id alone
can be an ancestor's, and Python's hook alone misses a fork that is made in C.

## An interrupted `send`

A `KeyboardInterrupt` left the upload running, and did not say under which id, so a retry doubled the batch. The
exception now gets a `batch_id`. Two other designs were rejected. Raising `Unknown` in its place would hide Ctrl-C and
time limits from their handlers. Reusing the id for the next equal rows would lose a batch that is meant to count twice.

An interruption could also leak a slot of the window, or leave a lock held. `finally`, `contextmanager` and
`threading.Condition` all run Python code, in which a handler can raise. A slot is now a plain lock that its thread
holds. urllib3 keeps idle connections in a queue with such a `Condition`, so it is given a stack without one.

The Rust client has neither fault. Its caller chooses the sequence before the call, and a dropped call frees its slot
and leaves its id in doubt.

Tests: `acceptance/test_python_processes.py` and `acceptance/test_python_interruptions.py`.
