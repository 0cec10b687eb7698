"""What does not fit on the disks is warned of first, and then refused with its reason and a remedy that works."""

import itertools
from collections.abc import Callable

import urllib3
from backup_sites import Site
from cluster import eventually
from test_backups import small_disks as small_disks

#: It leaves the state as it was.
BATCH = "from,to,delta\n" + "1,2,1\n1,2,-1\n" * 30_000


def test_an_epoch_that_outgrows_the_disks_is_warned_of_and_refused_until_it_is_closed(
    small_disks: Callable[[Site], None], sites: Callable[..., Site]
) -> None:
    [first] = (site := sites(prepare=small_disks)).pass_epochs(1)
    sequences = itertools.count()

    def send() -> urllib3.BaseHTTPResponse:
        url = f"http://{site.addresses[0]}/v1/inputs/links/batches/p/{next(sequences)}"
        return urllib3.request("PUT", url, body=BATCH, headers={"Content-Type": "text/csv"}, retries=False, timeout=90)

    taken_after_a_warning, status = 0, ""
    while b"disks" not in (reply := send()).data:
        taken_after_a_warning += reply.status == 200 and "close epochs sooner" in status
        status = site.ask("/v1/status")
    assert taken_after_a_warning and b"close the open epoch" in reply.data
    site.client().close(1)
    assert site.client().wait_for(1).digest == first.digest
    eventually(lambda: send().status == 200)
