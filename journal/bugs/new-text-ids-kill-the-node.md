# The first load of text ids kills the nodes at every replay

**Fixed.**

**Found by** an independent test of the core.

**How it showed.** `load` sent 2M links with text ids to an empty node of 1 GiB, and said that they were saved. The
close took over 1.5 GiB.

**Cause.** A row with a new id waits for the close, so that codes depend only on the input. The workers were idle, so
the forecast took those rows for computed, and measured only the list of them. Their codes, their accounts and their
solving all came later.

**Fix.** Each registrar tells the job of the rows that wait. Each id that may be new reserves 200 bytes. If there is a
graph already, each link also reserves for attaching an account and for opening an old ring.

**Cost.** The first epoch on that node takes 940,000 such links, and a later one at most 280,000. Nothing is known of a
row's second id until the first has a code, so a dense graph is priced as separate pairs are: 980,000 links with ten for
each customer peaked at only 328 MiB.

**Test.** `links_with_new_text_ids_reserve_for_all_that_waits_for_the_close`, and seed 3 of
`reproductions/fixed/no_seeded_mix_of_rows_takes_a_node_past_its_memory.py`.
