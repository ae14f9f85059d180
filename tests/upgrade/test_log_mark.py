"""Until the upgrade is finished a node can go back, so each release must read the other's `log/synced`."""

import subprocess
import sys

import pytest

_APPEND = """
import sys
from kestrel.log.entry import Entry
from kestrel.storage.wal import Wal

wal = Wal(sys.argv[1], lambda: None)
log = wal.log(0)
print(log.last, log.damaged)
log.append(Entry(log.last + 1, 1, 0, True, b"x" * 99))
wal.close()
"""


@pytest.mark.parametrize("goes_back", [False, True])
def test_each_release_notices_a_lost_batch_of_the_other(previous, tmp_path, goes_back):
    def found_by(python):
        return subprocess.check_output([python, "-P", "-c", _APPEND, tmp_path], text=True).strip()

    first, second = (sys.executable, previous) if goes_back else (previous, sys.executable)
    assert [found_by(python) for python in (first, second, first)] == ["0 False", "1 False", "2 False"]
    max(tmp_path.glob("*.wal")).write_bytes(b"")
    assert found_by(second) == "2 True"
