"""With an admin's token, `consume` trims an id that another route later sends with its spaces."""

from uuid import uuid4

from tests.cluster import event
from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_former_ids import consume
from tests.loading.test_kafka import brokers, counted  # noqa: F401
from tests.serving.reading import save


@known_bug("no search finds an event that is yet to come")
async def test_an_event_that_comes_by_both_routes_counts_once(shared_cluster, brokers, tmp_path):  # noqa: F811
    brokers.produce([sent := event("e1 ", name := uuid4().hex)])
    await consume(shared_cluster, brokers, tmp_path, make_ids=False)
    save(shared_cluster, [sent])
    require(counted(shared_cluster, name) == {"c1": (1, 0)}, "it counts twice")
