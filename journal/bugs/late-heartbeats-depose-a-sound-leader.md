# Late heartbeats from two lossy nodes deposed a sound leader

**Fixed.**

**How it showed.** [Detours](node-cut-off-from-the-leader-serves-nothing.md) dealt the losses of
`a_lossy_leader_gives_way_to_a_sound_majority_that_it_cannot_see` afresh, and it failed with a needless election. It had
passed by luck: of 20 seeds for the losses, 8 failed without detours and 6 with them.

**The cause.** Two lossy nodes reached only the leader of the sound ones. When both their heartbeats were late at once,
their complaints of broken links stopped counting, while their poor links to the leader still did. The leader was then
the one end that all bad links shared, and resigned.

**The fix.** A node's complaints count while its heartbeat is merely late. None of the 20 seeds fails now.

**The test** is that story, unchanged. **The cost:** a complaint may be up to a failure timeout old.
