"""A plugin that hands parallel workers the longest work first, so that they finish together. `scripts/test` loads it.

A file goes to one worker whole, since its tests may share a cluster.
A long one that shares none is handed out test by test. `durations.py` says which are long. See `journal/ci-time.md`.

With `-m alone`, tests are handed out one by one, and no two workers share a core.
"""

import gc
import os
import re
from collections import defaultdict
from functools import cache
from pathlib import Path

import pytest
from xdist.scheduler import LoadFileScheduling

from tests import durations
from tests.cores import confine

ROOT = Path(__file__).parents[1]
CORES_PER_WORKER = 1.6
"""A test that starts a cluster keeps up to so many busy."""
LONG_S = 150
CORES_ALONE = 5
"""One for the nodes, three for a flood, and one for the client that is timed."""
SECONDS = durations.read()
UNMEASURED_S = 40
"""A new file may be a long one, so the run ends with files that are known to be short."""


def file_of(test_id):
    return test_id.partition("::")[0]


def guess_seconds(tests):
    return UNMEASURED_S + sum(12 if "start_cluster" in test.fixturenames else 0.1 for test in tests)


def runs_alone(config):
    return config.option.markexpr == "alone"


@cache
def is_split(file):
    shares = "scope=|shared_cluster|F401"  # The last marks a fixture that is imported, and may be a shared one.
    return SECONDS.get(file, 0) >= LONG_S and not re.search(shares, (ROOT / file).read_text("utf-8"))


class Scheduler(LoadFileScheduling):
    def _split_scope(self, nodeid):
        return nodeid if runs_alone(self.config) or is_split(file_of(nodeid)) else file_of(nodeid)


@pytest.hookimpl(tryfirst=True)
def pytest_xdist_auto_num_workers(config):
    workers = int(len(os.sched_getaffinity(0)) / (CORES_ALONE if runs_alone(config) else CORES_PER_WORKER))
    return workers if workers > 1 else 0


def pytest_addoption(parser):
    parser.addoption("--write-durations", type=Path, metavar="FILE", help="save how long each file of tests took")


def pytest_configure(config):
    if config.option.write_durations and not hasattr(config, "workerinput"):
        config.pluginmanager.register(durations.Recorder(config.option.write_durations))
    if hasattr(config, "workerinput") and runs_alone(config):
        number, count = int(config.workerinput["workerid"].removeprefix("gw")), config.workerinput["workercount"]
        cores = sorted(os.sched_getaffinity(0))
        size = len(cores) // count
        confine(os.getpid(), cores[number % count * size :][:size])


def pytest_collection_finish():
    """Otherwise a garbage collection visits all the test modules, and stops whichever test is running for 0.3 s."""
    gc.collect()
    gc.freeze()


def pytest_xdist_make_scheduler(config, log):
    config.option.loadscopereorder = False  # It would put files of a few long tests last.
    return Scheduler(config, log)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    if hasattr(config, "workerinput"):
        units = defaultdict(list)
        for test in items:
            units[file_of(test.nodeid)].append(test)
        order = sorted(units, key=lambda unit: -SECONDS.get(unit, guess_seconds(units[unit])))
        items[:] = [test for unit in order for test in units[unit]]
