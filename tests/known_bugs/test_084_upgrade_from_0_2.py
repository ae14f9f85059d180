"""With an ingest token, `consume --make-ids` counts again what release 0.2.0 sent and did not commit."""

from tests.cluster import event
from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_former_ids import consume, former_id
from tests.loading.test_kafka import brokers, counted  # noqa: F401
from tests.serving.reading import save


@known_bug("that token may not search the log")
async def test_what_both_releases_read_counts_once(shared_cluster, brokers, tmp_path):  # noqa: F811
    brokers.produce([sent := event(former_id(0, 0), "read-by-both")])
    save(shared_cluster, [sent])
    await consume(shared_cluster, brokers, tmp_path, shared_cluster.token("ingest"))
    require(counted(shared_cluster, "read-by-both") == {"c1": (1, 0)}, "it counts twice")
