"""A cluster of real processes on this machine, and the faults that we inflict on it."""
