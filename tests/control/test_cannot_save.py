"""No gate lets an operator stop the next machine while a replica adds nothing to commits."""

import os
from pathlib import Path

import pytest

from tests.cluster import wait_until
from tests.control.test_safe_to_go_on import problems, settles, waits


@pytest.mark.parametrize(
    ("fault", "words"),
    [("hung", "its disk does not sync"), ("mute", "acknowledgements don't reach"), ("full", "is nearly full")],
)
def test_the_gates_close_as_soon_as_a_follower_cannot_save(start_cluster, tmp_path, fault, words):
    cluster = start_cluster("--partitions", "1")
    settles(cluster)
    follower = (cluster.index(cluster.leader(0)) + 1) % 3
    path = os.pathsep.join(filter(None, (str(Path(__file__).parent / "cannot_save"), os.environ.get("PYTHONPATH"))))
    cluster.terminate(follower)
    cluster.restart(follower, env={"PYTHONPATH": path, "CANNOT_SAVE": str(tmp_path)})
    settles(cluster)

    for gate in (
        lambda: cluster.get("/healthz", node=follower).status == 200,
        lambda: not cluster.post("/v1/census").json()["obstacles"],
    ):
        wait_until(gate, "the gate to open")
        (tmp_path / fault).touch()
        assert not gate()
        (tmp_path / fault).unlink()

    (tmp_path / fault).touch()
    assert waits(cluster, "3s").returncode
    wait_until(lambda: words in problems(cluster), "status to name the cause")
    (tmp_path / fault).unlink()
    settles(cluster)
