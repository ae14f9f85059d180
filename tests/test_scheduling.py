"""What a run measures decides the order of the next."""

import subprocess
import sys
from types import SimpleNamespace

import pytest

from tests import durations, scheduling

SLOW = """
import time, pytest

@pytest.fixture(autouse=True)
def slow():
    time.sleep(0.4)

def test_one(): pass
def test_another(): pass
"""


@pytest.mark.parametrize("workers", ["0", "2"])
def test_a_run_writes_a_table_that_counts_fixtures_too(tmp_path, workers):
    (tmp_path / "test_quick.py").write_text("def test_it(): pass")
    (tmp_path / "test_slow.py").write_text(SLOW)
    (tmp_path / "pytest.ini").touch()
    table = tmp_path / "new" / "durations.txt"
    options = ["-p", "tests.scheduling", "-p", "no:schemathesis", "-n", workers, f"--write-durations={table}"]
    subprocess.run([sys.executable, "-m", "pytest", *options, tmp_path], cwd=scheduling.ROOT, check=True)
    seconds = durations.read(table)
    assert seconds.keys() == {"test_quick.py", "test_slow.py"} and seconds["test_slow.py"] >= 1


def test_long_files_start_first_and_unmeasured_ones_before_short_ones(monkeypatch):
    monkeypatch.setattr(scheduling, "SECONDS", {"short": 5, "long": 100})
    tests = [SimpleNamespace(nodeid=name, fixturenames=[]) for name in ("short::a", "new::a", "long::b", "long::a")]
    scheduling.pytest_collection_modifyitems(SimpleNamespace(workerinput={}), tests)
    assert [test.nodeid for test in tests] == ["long::b", "long::a", "new::a", "short::a"]
