# A pinned table showed its session to other senders

**Fixed.** The bookmark that marks a large table as unfinished names no producer that Python made up.

**Cause.** A session is safe only while nobody can guess its name. The bookmark's text had that name, and the bookmark's
own name had that of the pieces' producer, before its first batch could claim it. Any sender to the input may read both.

**Fix.** For a made-up id the text leaves the id out, and the name is a second hash.

**Test.** `test_a_pinned_table_shows_no_producer_to_other_senders`.
