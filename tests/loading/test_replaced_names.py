"""`--value` decides the spelling of a name that the cluster also knows uncleaned."""

import json
from uuid import uuid4

import pytest

from kestrel.cli.main import main
from kestrel.names import clean_name
from tests.cluster import event
from tests.loading.test_kafka import counted
from tests.serving.reading import save


@pytest.mark.parametrize("field", ["advertiser", "campaign"])
def test_a_stray_spelling_does_not_refuse_a_name_that_is_replaced(shared_cluster, tmp_path, field):
    row = event("e1", name := uuid4().hex)
    row[field] += " "
    save(shared_cluster, [{**row, "id": "stray"}])
    (log := tmp_path / "events.ndjson").write_text(json.dumps(row) + "\n")
    command, clean = ["import", str(log), "--dir", str(shared_cluster.dir), "--value"], clean_name(row[field])
    assert main([*command, f"{field}:other={clean}"]) == 1
    assert main([*command, f"{field}:{clean}={clean}"]) == 0
    assert counted(shared_cluster, name)["c1"] == (1, 0)
