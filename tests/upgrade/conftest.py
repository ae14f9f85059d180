import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]


@pytest.fixture(scope="session")
def previous() -> str:
    """An interpreter with the release before this one, unpatched."""
    if subprocess.run(["git", "cat-file", "-e", "5ea7be34"], cwd=ROOT, capture_output=True).returncode:
        pytest.skip("the previous release is built from the git history, which this checkout lacks")
    return subprocess.run(ROOT / "scripts/install-previous", stdout=subprocess.PIPE, text=True, check=True).stdout[:-1]
