# Ration lasting names, and let a session's name carry its age

**The real machine.** Ration names that are kept for good, and let a session's name carry its age so that it can be
dropped.

A batch id that has been forgotten must never be applied again. The ledger keeps that promise with one number for each
producer, its highest forgotten sequence, and kept at most a million producers. One client took them all in 40 s, and
from then on no new producer could ever send. Our own Python client took one name for each instance.

## Why no table of a fixed size will do

Names are arbitrary, and a new producer's first batch looks exactly like a forgotten producer's repeated one. To refuse
every repeat and take every new name, the ledger must tell apart all sets of names that it may have seen, and that takes
memory in proportion to their number. So one of three things must give: memory grows, some new names are refused, or the
name itself says something.

## Options

All but the last two were only argued.

| Option | Why not |
|---|---|
| Drop idle producers | A late repeat is applied twice. That breaks the promise. |
| Fold dropped producers into shared highest sequences, by hash | Safe, but one client that sends the sequence 2⁶⁴ − 1 under many names refuses every new producer for good. Even honest use refuses new producers that start from 0. |
| A Bloom filter of dropped names | It fills, and then refuses everyone. |
| A quota for each client | All writers share one token, and an address is not an identity. |
| Let an operator purge names | The operator cannot know that no repeat is on its way. |
| One new name a second, for ever | It was our first choice. But that is 31 million names a year, at 30 bytes each in every snapshot, and a snapshot must fit a message of 256 MiB. |
| One name for each Python process | It still leaks one for each run of a script. |
| **Names that cost more time the more there are** | Chosen, for ordinary names. |
| **Sessions, whose names hold the epoch in which they began** | Chosen, for senders that have no lasting name. |

**Ordinary names** are never dropped, so the promise holds as before. The first million are free, as they were. A name
in the next million costs a second on the ledger's clock, then 8, 27 and so on. A test runs this rule for ten years of
unbroken abuse: under 3.9 million names and a wait of 27 s after one year, under 6.5 million and 216 s after ten. That
would be about 195 MB in a snapshot, which is close to the limit. Memory is not strictly bounded; it grows as the fourth
root of time.

**Sessions** are Raft's client sessions without the request that registers them. A record is dropped with its last id,
and one number remembers the latest epoch in which any ended session began. An unknown session from that epoch or before
gets `410`. A session cannot be dated after the open epoch, or its end would shut out honest ones. There are never more
sessions than remembered ids, so they need no bound of their own.

We first gave sessions a fixed expiry. A batch in doubt at that moment could then not be settled without a new kind of
refusal. Ending a session only when its ids are forgotten anyway needs none.

## A trap

The old code made room for an id and then recorded it. With sessions, making room can end the very session that is
sending, and recording would then begin it afresh without its highest forgotten sequence. So the id is recorded first.
We put that order back on purpose, and separately an error of one in the epoch that is remembered. Each failed a
scripted test and the random one.

## Measured

On one real node, 400 connections took 1,000,034 names in 35 s, and were then refused. A new name got `429` at once, and
`200` after 2.5 s. The attacker's first id got `410`.

## What it costs

While an attack lasts, an honest new ordinary name competes with it for each second. Names in use and sessions do not.
The flood also shortens the window in which ids are remembered, as it always did. The Python client now asks for the
status before its first batch and after ten idle seconds, so such a client waits while every node is replaying after a
restart.

## What it taught us

A review had already met this limit, and we answered by improving the error message. A limit on a cluster's whole life
is a matter of when, not whether.
