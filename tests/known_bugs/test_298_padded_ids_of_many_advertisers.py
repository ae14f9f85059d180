"""Ids with spaces around them cost a request for each advertiser, one after another."""

import json

from kestrel.cli.main import main
from kestrel.client.transport import Transport
from tests.cluster import event
from tests.known_bugs.expecting import known_bug, require


@known_bug("each advertiser's log is read by itself")
def test_many_advertisers_take_few_requests(shared_cluster, tmp_path, monkeypatch):
    def lines(transport, request, *rest, real=Transport.lines):
        asked.append(request)
        return real(transport, request, *rest)

    log, asked = tmp_path / "events.ndjson", []
    log.write_text("".join(json.dumps(event("e ", f"a{number}")) + "\n" for number in range(100)))
    monkeypatch.setattr(Transport, "lines", lines)
    assert main(["send", str(log), "--dir", str(shared_cluster.dir)]) == 0
    require(len(asked) <= 25, f"{len(asked)} requests")
