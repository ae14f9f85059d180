"""One event with a name as written makes `consume` reject all that it has always counted under the cleaned name."""

from uuid import uuid4

from tests.cluster import event
from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_former_ids import consume
from tests.loading.test_kafka import brokers, counted  # noqa: F401
from tests.serving.reading import save


@known_bug("a name that is known as written is refused, even if the cleaned one is known too")
async def test_a_name_that_was_always_cleaned_still_counts(shared_cluster, brokers, tmp_path):  # noqa: F811
    name = uuid4().hex
    save(shared_cluster, [event("cleaned before", name, "sale"), event("stray", name, "sale ")])
    brokers.produce([event(f"e{n}", name, "sale ") for n in range(10)])
    await consume(shared_cluster, brokers, tmp_path, make_ids=False)
    require(counted(shared_cluster, name)["sale"] == (11, 0), "the events are rejected, and their offsets committed")
