"""`consume` trims an id that another route sends with its spaces, unless it finds that event in the log."""

from uuid import uuid4

import pytest

from tests.cluster import event
from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_former_ids import consume
from tests.loading.test_kafka import brokers, counted  # noqa: F401
from tests.serving.reading import save


@known_bug("an ingest token may not search, and no search finds an event that is yet to come")
@pytest.mark.parametrize("kind", ["ingest", "admin"])
async def test_an_event_that_comes_by_both_routes_counts_once(shared_cluster, brokers, tmp_path, kind):  # noqa: F811
    brokers.produce([sent := event("e1 ", name := uuid4().hex)])
    if kind == "ingest":
        save(shared_cluster, [sent])
    await consume(shared_cluster, brokers, tmp_path, shared_cluster.token(kind), make_ids=False)
    save(shared_cluster, [sent])
    require(counted(shared_cluster, name) == {"c1": (1, 0)}, "it counts twice")
