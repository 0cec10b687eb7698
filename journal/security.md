# TLS is on by default, because it costs little

**The real machine.** TLS between hosts by default, since it costs 1 to 4% of the CPU.

Mutual TLS added about 0.5 s of CPU for each gigabyte between nodes, which is 1 to 4% of the main job's CPU, and its
effect on latency was smaller than the noise.

## What TLS costs

`scripts/tls-cost.sh target/release/tidewater 7400 --shape identity --scale 0.005 --epochs 20 --seed
S` runs three local nodes twice. Each run sends about 690 MB between nodes, epoch 0 and a checkpoint included. These are
from the first version of the job, on a 32-core machine with a load average of 36 to 51 from other work, so the CPU
figures are the ones to trust. Every answer was right.

| Seed | Network threads' CPU, s: plain / TLS | All CPU, s | p50, ms | Worst, ms |
|--:|--:|--:|--:|--:|
| 11 | 2.58 / 3.14 | 12.8 / 14.9 | 30 / 28 | 88 / 83 |
| 12 | 2.72 / 3.05 | 13.0 / 12.5 | 18 / 26 | 60 / 56 |
| 13 | 2.87 / 3.00 | 14.3 / 12.3 | 32 / 34 | 89 / 146 |

## Decisions

- **A certificate names a node, not an address.** A peer must hold the key for the id that it claims, so one node's key
  cannot cast another's vote, and a node keeps its certificate when it moves.
- **`cluster.toml` holds only hashes of tokens,** so it can be copied about freely. There is no `--token` flag, because
  every user of a machine can read a process's arguments.
- **Arrow's buffers are read by our own code.** Release builds abort on a panic, so one bad body must never cause one,
  and Arrow's stream reader does not promise that. We use the library's verified metadata, and check every offset
  ourselves, in about 200 lines. The price is that compressed, dictionary and nested columns are refused. We did not
  test the library's reader to destruction.
- **CSV goes through the `csv` crate:** 3.7M rows a second on one busy core, with random 64-bit ids. The whole cluster
  needs 2M.
- **Room for uploads is taken as bytes arrive,** not from `Content-Length`, so a client that only claims a large body
  holds nothing.
- **A refused body is still read for a few seconds.** Closing the socket on a client that is sending resets it, and the
  client would see "unknown" where we had said "refused".
- **A long feed is streamed.** We first gathered each reply whole, which for epoch 0 at full size is more than a node's
  memory.

## What is tested, and what is not defended

Every test run damages 100,000 CSV and Arrow bodies, 3,000 HTTP requests to a live node, and a million real messages
between nodes, with fresh seeds. This is random mutation, not coverage-guided fuzzing. None has found a crash so far.

A peer that holds a node's key is trusted: a well-formed lie from it can stop a node or spoil an answer. Data on disk is
not encrypted, certificates cannot be revoked, and a client that can reach a port can use up its connections.
([That one was later dealt with.](slow-clients.md))

`cargo deny check` passes with one exception, which `deny.toml` explains. The copy of the advisory database was from
August 2026.
