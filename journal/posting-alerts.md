# Posting alerts

**Clients and operators.** A command posts alerts one at a time, and keeps its progress in a file. Whatever it leaves
out, it names.

## The problem

A case system takes a webhook, but alerts came only as a stream or through Kafka. In an earlier study, 6,359 of the
first 7,569 alerts were also the backfill's.

## Where it runs

A node could post. But the cluster would then hold a URL and its secret, make connections of its own, and need a leader
for the job. A command needs only a token that may read.

## Where the progress is

A bookmark needs a token that may send. A restore would also put it back with the cluster, and so hide that delivered
alerts had been taken back. A file outlives the restore, and its chain shows whether the histories agree.

It is written after each page of 100 alerts, and not after each alert, since a sync would then set the pace.

## The key

It is the epoch, its chain and a hash of the ring's name. So it is the same in a restored cluster that shares the epoch,
and differs in one that does not. The hash is SHA-256, since a fraudster chooses ids, and two alerts with one key would
lose one.

## What is left out

An alert is never given up for the receiver's sake, even after a `400`, since that is often a passing fault of its own.
Only its evidence is, after a `413`.

The cluster forgets alerts after an hour by default. The command could copy them to its disk while the receiver is
down, but that is a second queue, and Kafka is one already. So it posts a `gap`, as the connector does.

The first guess was that a backfill's epochs are those that say `loading`. But a load's last rows are in the first epoch
that does not, and a small load has no other. So `--skip-loading` leaves that one out too. The exact way is to start the
command after the backfill, which is why it begins with the next epoch and not the latest.
