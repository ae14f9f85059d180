import subprocess
from pathlib import Path
from typing import NamedTuple

import pytest

from kestrel import levels

ROOT = Path(__file__).parents[2]


class Release(NamedTuple):
    name: str
    level: int
    python: str


def install(level: int) -> Release:
    """Unpatched."""
    if subprocess.run(["git", "cat-file", "-e", "5ea7be34"], cwd=ROOT, capture_output=True).returncode:
        pytest.skip("earlier releases are built from the git history, which this checkout lacks")
    command = [ROOT / "scripts/install-previous", name := levels.RELEASES[level]]
    return Release(name, level, subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout[:-1])


@pytest.fixture(scope="session", params=range(levels.PREVIOUS, levels.NEWEST), ids=levels.RELEASES.get)
def earlier(request) -> Release:
    """Each release that this one runs beside."""
    return install(request.param)


@pytest.fixture(scope="session")
def previous() -> str:
    """An interpreter with release 0.4.0."""
    return install(4).python
