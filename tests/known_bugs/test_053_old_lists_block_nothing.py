"""A list that 0.2.0 stored with its comments and quotes blocks nothing, and nothing says so."""

from tests.cluster import event, wait_until
from tests.known_bugs.clusters import counted, order
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import save, this_minute

LINES = ["bad.example  # since March", '"worse.example"']


@known_bug("stored values are matched as they are, and nothing looks them over")
def test_a_list_stored_with_comments_and_quotes_blocks_or_is_named(start_cluster):
    cluster = start_cluster("--partitions", "1")
    order(cluster, rules={"block_publishers": LINES})  # As 0.2.0 sent a file's lines.
    minute = this_minute()
    save(cluster, [event(name, time=minute, publisher=name) for name in ("bad.example", "worse.example", "good")])
    billed = wait_until(lambda: counted(cluster, minute), "the counts")
    said = str(cluster.status()["problems"]).lower()
    require(billed == 1 or "quote" in said or "comment" in said, "both publishers are billed, and status is silent")
