"""Bug 2069: a file that was sorted after its import is not always recognized, and then counts twice in another zone."""

import subprocess
import sys
import time

import pytest

from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_repeated_ids import HEADER, outcome, run
from tests.loading.test_sources import load  # noqa: F401


@known_bug("a sorted file is known by the row with its least id, which takes a second reading")
@pytest.mark.parametrize("how", ["from a pipe", "without its least id"])
def test_no_row_counts_twice(load, how):  # noqa: F811
    rows = [(n, "c", time.strftime("%F %T", time.gmtime(load.minute // 1000 - n)), "", "") for n in range(3)]
    assert outcome(load, rows, "--tz=UTC") == (0, 0, 0)
    if how == "from a pipe":
        text = HEADER + "".join(f"{n},click,{load.name},c,{at},,\n" for n, _, at, *_ in reversed(rows))
        command = [sys.executable, "-m", "kestrel", "import", "-", "--format=csv", "--tz=+00:07"]
        done = subprocess.run(command, input=text, text=True, capture_output=True, timeout=120, check=False)
        assert done.returncode == 0 or "was imported with" in done.stderr, done.stderr
    else:
        run(load, rows[:0:-1], "--tz=+00:07")
    require(load.clicks == 3, f"3 clicks count as {load.clicks}")
