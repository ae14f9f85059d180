"""No release opens a node's folder that a later one has written."""

import json

import pytest

from kestrel.cluster import identity
from kestrel.cluster.config import NodeConfig
from kestrel.cluster.records import Cluster
from kestrel.errors import Conflict
from kestrel.meta import codec
from kestrel.settings import Settings


def claim(folder, name="n1"):
    config = NodeConfig(name=name, dir=folder, secrets=("secret",), meta="", machine="m1")
    identity.claim_folder(config, Cluster("c1", Settings(), ""))


def write(folder, **fields):
    (folder / "identity").write_bytes(codec.wrap(json.dumps({"cluster": "c1", "node": "n1", **fields}).encode()))


@pytest.mark.parametrize("upgraded", [False, True])
def test_releases_that_only_compare_names_refuse_the_folder_and_say_why(tmp_path, upgraded):
    if upgraded:
        write(tmp_path)
    claim(tmp_path)
    stored = json.loads(codec.unwrap((tmp_path / "identity").read_bytes(), "identity"))
    assert (stored["cluster"], stored["node"]) == ("c1", "n1 (which needs Kestrel 0.4.0 or newer)")
    claim(tmp_path)
    assert identity.read_folder(tmp_path) == identity.Identity("c1", "n1", format=2)


def test_an_old_folder_of_another_node_is_left_as_it_is(tmp_path):
    write(tmp_path)
    with pytest.raises(Conflict, match="holds the data of node n1 of"):
        claim(tmp_path, "n2")
    assert identity.read_folder(tmp_path) == identity.Identity("c1", "n1", format=1)


def test_a_folder_of_a_newer_release_is_refused(tmp_path):
    write(tmp_path, format=identity.FOLDER_FORMAT + 1)
    with pytest.raises(Conflict, match="written by a newer Kestrel"):
        claim(tmp_path)
