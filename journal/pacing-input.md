# Pacing input for a slow save

**Durability and recovery.** Keep some room below the limit for each second that a save still needs, and give input that
room evenly. Input stops only at the limit.

## On 64 machines

**The question.** With 33 real machines of 64 under the full load, does input ever stop for 5 s, and how soon after the
others return are epochs on time? The simulator's producers send one batch after another, and its replays are quicker
than real ones. Processes on one machine send fragments for next to nothing, so their saves are never this slow.
