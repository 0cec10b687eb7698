"""Concurrent clients of every kind, on every node. They record, and judge nothing."""
