# On a volume that root owns, every user can read a node's data

**Fixed.** Every file and folder is now private from the moment that it exists, and a start closes older ones.

A node closed only its data folder, and wrote files with mode 644. With Kubernetes's `fsGroup` the folder is root's,
with mode 2775, so the node could not close it, and only warned.

Setting the umask would have been one line. It was rejected because a node may be threads of a user's own program, and
because an operator may let a group in for backups. A new file instead takes the group's rights from its folder, if that
folder is the user's own. A node that can close neither its folder nor what is in it now stops.

Tests: `crates/program/tests/operations/private_files.rs`.
