# A silent name server, or names with only IPv6 addresses, kept nodes apart

**Fixed.**

**How it showed.** With the first of two name servers silent, none of three nodes served for 90 s after two restarted.
And hosts whose names had only IPv6 addresses could not form a cluster.

**Cause.** The C library turns to the second server after 5 s, but a look-up and its connection had 3 s together. For a
name, a node listened on IPv4 alone.

**Fix.** A name's first look-up has no limit of ours. A later one gives way to the last answer after 300 ms, and its
late answer is kept. For a name, a node listens on both families.

**Test.** `silent_name_server_keeps_nodes_apart.py`, in which all three now serve after 6 s, and
`names_with_only_ipv6_addresses_cannot_form.py`, both in `reproductions/fixed`.

**Cost.** While a name server is slow, the first call to a peer that has moved goes to its old address.
