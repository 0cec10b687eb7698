# An `Unknown` or a `Rejected` hung a Python pool of processes

**Fixed.**

If `send` raised `Unknown` in a worker of a `multiprocessing.Pool`, the parent waited for ever, and never saw the id
that would have settled the batch.

**Cause.** Python unpickles an exception by calling its class with its message. These take other arguments, so the
pool's thread for results died.

**Fix.** Every `tidewater.Error` is rebuilt from its message and attributes, without `__init__`.

**Tests.** `test_an_unknown_batch_comes_back_from_a_pool_of_processes_with_its_id` and the one after it, in
`acceptance/test_python_resending.py`. It costs nothing.
