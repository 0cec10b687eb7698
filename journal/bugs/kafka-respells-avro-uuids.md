# An Avro `uuid` was respelled, and missed its flag

**Fixed.**

**How it showed.** An independent test of the Kafka connector wrote UUIDs in capitals. The alert had one of three
accounts.

**Cause.** The Avro library parsed the string, and the connector printed it afresh.

**Fix.** That logical type is stripped from strings before the schema is parsed.

**Test.** `ids_keep_their_spelling_but_an_old_round_keeps_its_rows`.

**Cost.** Such ids that an earlier release applied stay in small letters.
