# A backfill was refused with the memory that its dry run advised

**Fixed.**

**Found by** a newcomer's test of the guide to going live.

**How it showed.** Two years of payments gave 8M sightings, of which seven eighths had lapsed. With the advised 922 MiB,
`load` failed after 258 s, while the node used 226.

**Cause.** Each awaited sighting was priced at about 3.5 KB: as a row, as two accounts that join watched rings, and as a
lapse, all in one epoch. Its batch was priced again at 176 bytes for each of its bytes.

**Fix.** [The formula](../one-formula-for-memory.md) prices each end once, as new or as joined, and counts the new text
ids. The load now takes 85 s, and peaks at 262 MiB.

**Test.** [A script](../../reproductions/fixed/a_backfill_fits_in_the_budget_that_its_dry_run_advises.py).
