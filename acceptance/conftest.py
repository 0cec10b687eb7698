import pytest
import tidewater
from cluster import Cluster

pytest_plugins = ["backup_sites", "browser", "connector", "panics"]


@pytest.fixture(autouse=True)
def own_iterators():
    """Tests share a thread, which remembers an iterator that a failed call has read."""
    tidewater.discard_unsent()


@pytest.fixture
def start_cluster(tmp_path):
    """Starts clusters that are ready for use, and stops them when the test ends."""
    clusters = []

    def start(epoch_every="manual", **options):
        cluster = Cluster(tmp_path / f"cluster-{len(clusters)}", epoch_every, **options)
        clusters.append(cluster)
        for node in range(len(cluster.addresses)):
            cluster.start(node)
        cluster.form()
        cluster.client().status()
        return cluster

    yield start
    for cluster in clusters:
        cluster.stop()
