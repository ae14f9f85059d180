"""`kestrel send` of a log that a shipper has partly sent counts again an event whose id has spaces around it."""

import json

from tests.cluster import event
from tests.known_bugs.clusters import counted
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import save, this_minute


@known_bug("the command trims ids, and the API does not")
def test_a_shipped_event_with_a_padded_id_counts_once(start_cluster, tmp_path):
    cluster, log, minute = start_cluster("--partitions", "1"), tmp_path / "kestrel.ndjson.1", this_minute()
    save(cluster, [shipped := event(" e1", time=minute)])
    log.write_text(json.dumps(shipped) + "\n")
    cluster.cli("send", log)
    require(counted(cluster, minute) == 1, "it counts twice")
