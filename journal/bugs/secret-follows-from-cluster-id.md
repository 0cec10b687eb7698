# The job's secret and the cluster's public id came from one seed

**Fixed** for clusters that are formed from now on.

**How it showed.** By reading. Whoever knew a cluster's id could try 64-bit seeds offline, against many clusters at
once, and a match gave the secret that keys the job's hashes.

**The cause.** The ledger has no randomness but one seed, and drew both from it.

**The fix.** The server draws the secret from the operating system, apart from the seed, and hands it over in the
ledger's `Config`. The simulators still draw it from their seeds, which therefore replay as before.

**The test.** `the_jobs_secret_does_not_follow_from_the_seed_that_gives_the_clusters_id`.

**What it cost.** Nothing. The secret still has 64 bits, and an existing or salvaged cluster keeps its own.
