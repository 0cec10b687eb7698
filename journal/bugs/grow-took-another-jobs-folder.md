# `grow` took the folder of another job

**Fixed.**

An independent test of growth ran the rings program's `grow` on a node of `hops`. It shut the old folder for good, and
made folders on which neither program could run.

**Cause.** Nothing compared the folder with the program, or with the `cluster.toml` that was named.

**Fix.** `grow` first checks the folder's fingerprint, as its node does. `salvage` has no old configuration to check it
by, but changes no old folder, and can be run again with the right program.

**Tests.** `test_grow_refuses_the_folder_of_another_job_and_leaves_it_its_vote`.
