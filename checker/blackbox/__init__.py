"""Checks Tidewater's promises from outside, knowing only its documents.

`clients` talk to a cluster and write a `record`. `local` runs a cluster on this machine and breaks
it. `verify` reads a record and holds it against each promise. Only the record joins the three.
"""
