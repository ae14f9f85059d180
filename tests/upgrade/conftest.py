import subprocess
from pathlib import Path

import pytest

from kestrel import levels
from tests import cluster as clusters

ROOT = Path(__file__).parents[2]


def install(release: str | int) -> str:
    """Returns an interpreter with that release, unpatched. A number stands for the first release of that level."""
    if subprocess.run(["git", "cat-file", "-e", "cd1087ae"], cwd=ROOT, capture_output=True).returncode:
        pytest.skip("earlier releases are built from the git history, which this checkout lacks")
    command = [ROOT / "scripts/install-previous", levels.RELEASES.get(release, release)]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout[:-1]


def start_with(python: str, start_cluster, *flags: str) -> clusters.Cluster:
    """The nodes run that interpreter's release. Commands and later starts use this one."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(clusters, "KESTREL", [python, "-m", "kestrel"])
        return start_cluster(*flags)


def switch(cluster: clusters.Cluster, node: int, python: str) -> None:
    cluster.terminate(node)
    cluster.nodes[node]["command"][0] = python
    cluster.restart(node)
    cluster.wait_healthy()


def refused_start(cluster: clusters.Cluster, node: int, python: str) -> str:
    """Starts a stopped node with that release, which must exit and leave its folder as it was. Returns its words."""

    def contents():
        paths = cluster.node_dir(node).rglob("*")
        return {path: path.read_bytes() for path in paths if path.is_file() and path.name != "lock"}

    before = contents()
    result = subprocess.run([python, *cluster.nodes[node]["command"][1:]], capture_output=True, text=True, timeout=60)
    assert result.returncode == 1 and "Traceback" not in result.stderr, result.stderr
    assert contents() == before
    return result.stderr


@pytest.fixture(scope="session")
def previous() -> str:
    """An interpreter with the release that this one runs beside."""
    return install(levels.PREVIOUS)
