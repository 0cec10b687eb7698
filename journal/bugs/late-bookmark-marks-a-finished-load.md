# A node that was cut off marked a finished load as loading for good

**Fixed.**

**How it showed.** An independent test of the clients cut a node off just as `load` asked it to set its mark. `load`
finished through another node. When the network healed, every later epoch said `loading`.

**Cause.** The node still had the request. A deleted bookmark's versions begin again at 1, so the late copy was taken
for a new one. A late deletion could likewise end the mark of the next load.

**Fix.** From format 17 the ledger counts deletions, and keeps the names of the last 4,096. A request says how many
there had been, and is refused if its name has been deleted since. Our clients read the count before they create or
delete a bookmark. For any other request the node gives its own count, which misses only a request that waited outside
the node, as in the socket of one that was paused.

**Not chosen.** Versions that go on after a deletion would break every client that gives 1 for a new name.

**Cost.** One more read for each creation or deletion, and 64 kB of state. A request without the count gets a `503`
from a node that has yet to hear of that bookmark's deletion.

**Test.** `a_late_copy_neither_brings_a_deleted_bookmark_back_nor_deletes_its_successor`.
