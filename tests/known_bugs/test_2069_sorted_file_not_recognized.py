"""Bug 2069: a file that was sorted after its import is not always recognized, and then counts twice in another zone."""

import subprocess
import sys
import time

import pytest

from tests.known_bugs.expecting import known_bug, require, within
from tests.loading.test_repeated_ids import HEADER, outcome, run
from tests.loading.test_sources import load  # noqa: F401


@known_bug("a sorted file is known only by the row with its least id")
@pytest.mark.parametrize("how", ["late in a pipe", "without its least id"])
def test_no_row_counts_twice(load, how):  # noqa: F811
    rows = [(n, "c", time.strftime("%F %T", time.gmtime(load.minute // 1000 - n)), "", "") for n in range(3)]
    assert outcome(load, rows, "--tz=UTC") == (0, 0, 0)
    if how == "without its least id":
        run(load, rows[:0:-1], "--tz=+00:07")
    else:
        least, *others = (f"{n},click,{load.name},c,{at},,\n" for n, _, at, *_ in rows)
        command = [sys.executable, "-m", "kestrel", "import", "-", "--tz=+00:07"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
            print(HEADER, *others, sep="", end="", file=process.stdin, flush=True)
            within(120, lambda: load.clicks > 3)
            assert "was imported with" in process.communicate(least, 120)[1]
    require(load.clicks == 3, f"3 clicks count as {load.clicks}")
