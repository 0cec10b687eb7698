# The Kafka connector set valid rows aside

**Fixed.**

**How it showed.** An independent test of the Kafka connector found CSV rows that began with a GUID or an IPv6 address
in `NAME.rejected`, with rows that tabs separate and Avro maps.

**Cause.** The first character chose between JSON and CSV, and the first separator that occurred was taken.

**Fix.** An id in brackets is CSV, each separator is tried, and Avro's maps and optional strings are read.

**Test.** `ids_keep_their_spelling_but_an_old_round_keeps_its_rows`.
