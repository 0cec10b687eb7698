"""Holds a record against each promise. `verdict` lists the checks."""
