# Exports of long text ids got input refused

**Fixed.**

An independent test of the operator's tools ran eight exports of ids of 200 bytes. They took a node of 512 MiB from 115
to 500, and most batches were refused. Eight documents of evidence took 245 MiB.

**Cause.** Exports named 32,768 rows at a time, however long their ids. Evidence named all its members at once.

**Fix.** Exports, feeds and evidence name about 2 MiB of ids at a time, going by the longest so far
(`routes/stride.rs`). The exports now reach 260 MiB with no refusal, and the evidence takes 24.

**Test.** `reproductions/fixed/exports_of_text_ids_get_input_refused.py`.

**Cost.** Text ids take two to ten times as many questions to the workers, and the links of evidence at least twice as
many. One step can still be five times too large, where very short ids are followed by very long ones.
