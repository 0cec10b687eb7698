# The connector linked rows whose mark of deletion was nested

**Fixed.**

**How it showed.** An independent test of the connector wrote `"meta": {"deleted": true}`. The rows were linked, though
HTTP refuses them.

**Cause.** An object was judged as one text.

**Fix.** Its fields are judged under their paths, and a list is passed over.

**Tests.** `a_mark_of_deletion_is_found_within_an_object_and_a_list_is_none`.
