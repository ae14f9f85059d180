"""With an ingest token, `send` cleans the name of a campaign that the cluster knows as written."""

import json

from kestrel.cli.main import main
from tests.cluster import event
from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_kafka import counted
from tests.serving.reading import save


@known_bug("that token may read neither counts nor rates")
def test_a_campaign_gets_no_twin(shared_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("KESTREL_URL", shared_cluster.gateways[0])
    monkeypatch.setenv("KESTREL_TOKEN", shared_cluster.token("ingest"))
    save(shared_cluster, [event("e1", "twins", "spring ")])
    (log := tmp_path / "events.ndjson").write_text(json.dumps(event("e2", "twins", "spring ")) + "\n")
    main(["send", str(log)])
    require([*counted(shared_cluster, "twins")] == ["spring "], "one campaign became two")
