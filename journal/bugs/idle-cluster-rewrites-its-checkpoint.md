# An idle cluster rewrites its checkpoint

**Fixed.** A cluster with no input saved its whole state again every 120 empty epochs.

The schedule counted epochs whether or not they had batches. Without any, a checkpoint of over 64 KiB is now due only
after 3,600 epochs or 8 s of work, and it is an increment. Test: the story `an_idle_cluster_saves_nothing`.
