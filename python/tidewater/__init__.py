"""Send link changes to a Tidewater cluster, and learn when each result is final.

client = tidewater.Client("127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402")
epoch = client.send([(7, 9, +1)])
client.wait_for(epoch)
print(client.ring(9, epoch))
"""

from ._alerts import Alerts
from ._announcements import Announcement
from ._client import Client, Receipt, Ring
from ._doubts import BatchId
from ._errors import ClusterChanged, Error, HistoryChanged, Refused, Rejected, Unavailable, Unknown
from ._events import Events
from ._local import LocalCluster, local
from ._outputs import Update
from ._sources import discard_unsent
from ._tokens import Tokens

__all__ = [
    "Alerts",
    "Announcement",
    "BatchId",
    "Client",
    "ClusterChanged",
    "Error",
    "Events",
    "HistoryChanged",
    "LocalCluster",
    "Receipt",
    "Refused",
    "Rejected",
    "Ring",
    "Tokens",
    "Unavailable",
    "Unknown",
    "Update",
    "discard_unsent",
    "local",
]
