"""How many seconds each file of tests takes. A wrong or missing entry costs only time.

`.ci/run` measures them. To keep its numbers, run `cp build/durations.txt tests/durations.txt`.
"""

from collections import Counter
from pathlib import Path

TABLE = Path(__file__).with_suffix(".txt")


def read(path=TABLE):
    lines = map(str.split, path.read_text("utf-8").splitlines())
    return {file: int(seconds) for seconds, file in lines}


class Recorder:
    """A plugin that writes such a table, the longest file first. Fixtures count too."""

    def __init__(self, path):
        self._path, self._seconds = path, Counter()

    def pytest_runtest_logreport(self, report):
        self._seconds[report.nodeid.partition("::")[0]] += report.duration

    def pytest_sessionfinish(self):
        self._path.parent.mkdir(parents=True, exist_ok=True)
        self._path.write_text(
            "".join(f"{seconds:.0f} {file}\n" for file, seconds in self._seconds.most_common()), "utf-8"
        )
