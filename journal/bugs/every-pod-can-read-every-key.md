# On Kubernetes, every pod could read every node's key

**Fixed,** but never run on Kubernetes.

**How it showed.** By reading. Whoever broke into one node could speak as all of them.

**The cause.** A StatefulSet has one secret for all its pods, and each mounted the whole of it.

**The fix.** The volume lays the secret out as a folder for each node, and a container mounts only its own, by
`subPathExpr`.

**The test.** `each_pod_is_given_what_its_node_needs_and_no_other_key` lays real credentials out as the manifest says,
and loads each node's from its folder.

**What it cost.** A new node needs four more lines in the manifest, and a pod sees a changed secret only once it is
replaced. The whole secret still reaches each pod's machine, where root can read it. Only a StatefulSet for each node
would avoid that.
