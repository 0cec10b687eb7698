# Keeping the cluster's own time

**Clients and operators.** While the clocks are in doubt, epochs close by what a majority expects from its monotonic
clocks. A leap is believed only when an operator confirms it.

Two bugs had one cause. [A false leap](bugs/a-false-leap-was-believed-for-having-lasted.md) was believed after 15 s, and
[a slow clock in a bare majority](bugs/a-slow-clock-in-a-bare-majority-stops-time.md) stopped every epoch. In both, the
running nodes knew the right time, and could only use it to hold closes, since it was the leader's word alone.

## Options

These were argued, and only the last was built.

| Option | Verdict |
|---|---|
| Hold closes until an operator confirms a leap | A wrong clock would stop the cluster, which breaks promise 5. |
| Close in spite of a slow clock if the job holds nothing that lapses | The ledger does not know that, and it helps no fraud team. |
| Close by the leader's expectation | One machine whose clocks race could then lapse every sighting. |
| **Close by the expectation that a majority shares** | Chosen. Followers already report theirs, so it costs no message. |

The leader logs that time in a command of format 20, with what the clocks read. If no majority agrees within 5 s, or the
format has not risen, closes are held as before. A step back of most clocks is still held and then believed, since
`set-time-back` must be able to follow it.

## What failed on the way

- **One node's word came back as two.** A node that restarted took the leader's expectation from the log, and reported
  it as its own. A test that was meant to show a stall passed, which gave it away. A node now repeats no such word that
  is later than its own clock, until a majority has vouched for a time.
- **The own time began 4 s slow.** A node stepped its expectation back to any logged time within 5 s of its clock, even
  one that was only applied late. It now steps back only if the expectation is over a second ahead of its clock.
- A node whose clock is right must not follow the own time backwards. That time is made of the nodes' expectations, so
  each round would lose a commit's delay.

## Cost

After a true leap, as when every machine was suspended, sightings lapse late until an operator confirms it. `status`
warns meanwhile. No close is forecast while the clocks are in doubt, which adds a round to each epoch in a large
cluster. A leap while every machine is off is [still believed](bugs/a-leap-passed-for-an-outage.md).
