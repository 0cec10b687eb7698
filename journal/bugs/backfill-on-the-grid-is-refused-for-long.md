# On the grid, a bare majority refuses the end of a backfill for over 30 s

**Fixed.**

**How it showed,** in the simulator only, with `--overload --sparse --machines 9 --batch-kib 512`, which keeps a small
cluster to the grid of one of over 128. With four of nine machines left broken, the backfill's last batches were still
being refused 30 s after the faults had stopped. That was 2 seeds in 294: 89000181 and 89000220. No acknowledged batch
was lost.

**The cause.** In 89000181 the four lost a third of their packets. They had been judged poor, and had lost their
workers, but were still the relays between sound nodes: they gave just enough receipts to be trusted again and again. A
fragment crosses such a relay less than half of the time, and a bare majority needs every holder. So writes took over 10
s, and the writers' room stayed full. Seed 89000220 had already stopped failing, and was not traced.

**The fix.** A node gives nothing to relay to a neighbour whose link it has judged poor. It takes the other corner, or
goes direct if both are poor.

**The tests** are `a_node_whose_link_is_poor_is_given_nothing_to_relay` and
`on_the_grid_a_bare_majority_takes_a_backfill_within_30_s`, which has those two seeds and 16 that end with a lossy
minority. Of those 16, one failed before, and the next slowest took 27.8 s. None fails now.

**The cost.** While both corners are poor, two nodes keep a connection of their own.
