# One id had two spellings

**Fixed.**

**How it showed.** Two independent tests found it. A decimal id was `1` in Parquet and `1.0000000000` in CSV. Text of 16
fixed bytes became a UUID. `--kinds` made `customer:customer:7` of an id that was copied from an alert. Each made a
second account in silence.

**Cause.** Only `.0` was known as a float's ending, 16 bytes were a UUID by their width, and a kind was put before
anything.

**Fix.** Any fraction of zeros is in doubt, and so is an id that begins with a kind. A column of 16 bytes is refused if
most of its cells are text, which no standard UUID is.

**Test.** `test_an_id_has_one_spelling_or_is_refused`.
