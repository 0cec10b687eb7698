# Workers are shards, not threads

**Progress and the engine.** A worker is a shard that any thread may run, not a thread.

Any thread runs any worker from one queue, and a machine holds its progress back while any of its workers is busy.

## The problem

Timely gives each worker a thread for life. That is the cheapest way to run a balanced job, and it cannot do three
things that we need: hold twice as many workers after half the machines are lost, let an idle core take over from a slow
one, and run inside a simulator that has no threads.

## What we chose

A worker is a value that can be sent between threads. Its operators share their queues through locks that are never
contended, taken once for a batch. `Engine::work` runs one step of the worker at the head of a queue, and a step takes
at most about 256 KiB of mail, so no worker keeps a thread for long.

We considered a queue for each thread, with stealing. It would keep a worker on one core, but the main job's state is
far larger than any cache, so there is little to keep warm, and one queue has one rule to believe: a worker is never run
twice at once, and its step joins the sum before it runs again.

**All records are encoded, even between two workers of one machine.** One path serves local, remote and relayed records,
the simulator exercises the code that ships, and a type that cannot cross the network fails on a laptop. It costs from
nothing (4 threads) to 35 ns a record (16) beside timely, which moves typed vectors within a process;
[own-runtime.md](own-runtime.md) has the figures. The main job spends far more than that on each cache miss.

**The sum is held while workers are busy.** Their next steps mostly cancel it, and until they are done it cannot move a
frontier. It goes to the tracker when the machine falls idle, or after 5 ms, so that a long step in one epoch does not
hold up another. Holding is always safe.

**An operator is woken by a frontier only while it holds a capability.** So a frontier's move costs nothing on workers
that have no stake in it, and "no capability and no record is left" really does mean that no operator will run for that
epoch again. A sink cannot change state behind an announcement.

**A small step is not worth a thread.** At first each waiting worker woke a thread. An empty loop barrier then took 13
µs a round with 4 workers and 74 µs with 8, against timely's 5 and 10, nearly all of it in the kernel. Now an idle
thread joins in only when no step has begun for 4 µs, and wakes others for what is left. One thread then runs all the
tiny steps by itself, and a round took 3.8 and 6.3 µs (on a busy machine, as were the first figures).

**Idle threads listen for 30 µs and then sleep.** On 16 small machines whose network uses the same cores, spinning
doubled the cost of a barrier.
