"""Which accounts the checker uses, and how each batch leaves a mark on the output.

Most rows churn a small shared pool, so that rings merge and split. But a batch's first and last
rows each link two *marker* accounts that no other batch adds to. In the output, a lost batch then
lacks both links, and a half-applied one lacks one. A later batch takes the two links away again,
so a batch that was applied twice is left with them.
"""

import re

from .record import Row

POOL = range(10**12, 10**12 + 600)
_MARKERS = range(POOL.stop, 2 * 10**12)
#: Ours too, to try the edges of the type.
EXTREMES = (2**63, 2**64 - 1)
#: Finds any of ours in a CSV row, and the rare account of a generated workload that lies among
#: them. The two share no account that is in use, so their digest and ours simply add up.
OURS = re.compile(rb",(?:1\d{12}|%d|%d)\b" % EXTREMES)


def marker_rows(batch: int, delta: int) -> tuple[Row, Row]:
    first = _MARKERS.start + 4 * batch
    return (first, first + 1, delta), (first + 2, first + 3, delta)


def marked_batch(account: int) -> int | None:
    """The batch for which this account is a marker, if any."""
    return (account - _MARKERS.start) // 4 if account in _MARKERS else None
