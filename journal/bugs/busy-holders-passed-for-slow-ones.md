# Under overload, busy holders passed for slow ones

**Fixed.**

**How it showed.** The simulator's `on_the_grid_a_bare_majority_takes_a_backfill_within_30_s` failed on seed 89000001,
once [batches did without slow holders](two-thin-links-hold-up-input.md). Three more of its 16 seeds sent over 150% of
the bytes that they need, against about 100% before. The test did not look at that. Turning off each recent rule in turn
showed that only this one mattered to the waste.

**Cause.** A burst holds up one holder for a few seconds, and every waiting batch was then coded again for the others.
And if too few nodes were both prompt and well linked, the writer counted on all of them, including those whose links
lose packets.

**Fix.** A holder must be slow for 5 s without a break. A writer takes late holders back before it takes lossy ones.

**Test.** The same, which now fails on waste too. Its 16 seeds send at most 113%, and recover within 22.1 s.

**Cost.** A thin link holds up input for 5 s longer, once.
