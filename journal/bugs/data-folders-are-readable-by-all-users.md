# Every user of a machine can read a node's data folder

**Fixed.**

**Cause.** The folder was made with the default mode. It holds every batch, and the job's secret.

**Fix.** A node, or a salvage, takes all access from the group and from others before it claims a folder. Every later
start takes it from others again, which also mends an older folder.

**Test.** `no_other_user_can_read_a_data_folder`.

**Cost.** A backup that runs as another user must be let in through the group. A folder that the node does not own, such
as the root of some volumes, keeps its mode, and the node warns of that.
