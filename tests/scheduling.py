"""A plugin that hands parallel workers the longest work first, so that they finish together. `scripts/test` loads it.

A file goes to one worker whole, since its tests may share a cluster. See `journal/ci-time.md`.

With `-m alone`, tests are handed out one by one, and no two workers share a core.
"""

import os
from collections import defaultdict

import pytest
from xdist.scheduler import LoadFileScheduling

from tests.cores import confine

CORES_PER_WORKER = 2
"""A test that starts a cluster keeps about so many busy."""
CORES_ALONE = 5
"""One for the nodes, three for a flood, and one for the client that is timed."""
PLANTED_BUGS = "tests/simulator/test_planted_bugs.py"
"""The longest file. Its tests share nothing, so they are handed out one by one."""
SECONDS = {
    "tests/bucket/test_archive.py": 370,
    "tests/simulator/test_open_windows.py": 290,
    "tests/node/test_failing_batches.py": 280,
    "tests/storage/test_failing_calls.py": 270,
    f"{PLANTED_BUGS}::test_a_planted_bug_breaks_a_promise[believing_the_leaders_monotonic_clock]": 210,
    "tests/upgrade/test_under_traffic.py": 200,
    "tests/history_check/test_short_run.py": 180,
    "tests/node/test_wrong_clocks.py": 170,
    f"{PLANTED_BUGS}::test_a_planted_bug_breaks_a_promise[a_deposed_leader_answering_reads]": 170,
    "tests/billing/test_faults.py": 150,
    "tests/loading/test_kafka.py": 150,
    "tests/bench/test_command.py": 140,
    "tests/simulator/test_simulator.py": 130,
    "tests/simulator/test_stripes.py": 130,
    "tests/control/test_live_changes.py": 120,
    "tests/packaging/test_installing.py": 120,
    "tests/storage/test_disk_failures.py": 120,
    "tests/control/test_safe_to_go_on.py": 110,
    "tests/billing/test_ledger.py": 110,
    "tests/node/test_lost_lists.py": 110,
    "tests/billing/test_spend.py": 100,
    "tests/bucket/test_other_stores.py": 100,
    "tests/backup/test_disasters.py": 100,
    "tests/launch/test_manual.py": 90,
    "tests/simulator/test_undo.py": 90,
    "tests/cli/test_demo.py": 80,
    "tests/meta/test_recovery.py": 80,
    "tests/backup/test_faults.py": 70,
    "tests/node/test_runs_on_a_cluster.py": 70,
    "tests/serving/test_faults.py": 70,
    "tests/simulator/test_second_crash.py": 70,
    "tests/backup/test_long_histories.py": 60,
    "tests/backup/test_updates.py": 60,
    "tests/billing/test_redefined.py": 60,
    "tests/node/test_strangers.py": 60,
    "tests/node/test_main_job.py": 60,
    "tests/simulator/test_rules.py": 60,
}
"""Rough times of what takes a minute or more. A wrong or missing entry costs only time."""


def unit_of(test_id):
    file = test_id.partition("::")[0]
    return test_id if file == PLANTED_BUGS else file


def guess_seconds(test):
    if "start_cluster" in test.fixturenames:
        return 8
    if test.nodeid.startswith("tests/simulator/") or "start_shared_cluster" in test.fixturenames:
        return 2
    return 0.1


def runs_alone(config):
    return config.option.markexpr == "alone"


class Scheduler(LoadFileScheduling):
    def _split_scope(self, nodeid):
        return nodeid if runs_alone(self.config) else unit_of(nodeid)


@pytest.hookimpl(tryfirst=True)
def pytest_xdist_auto_num_workers(config):
    workers = len(os.sched_getaffinity(0)) // (CORES_ALONE if runs_alone(config) else CORES_PER_WORKER)
    return workers if workers > 1 else 0


def pytest_configure(config):
    if hasattr(config, "workerinput") and runs_alone(config):
        number, count = int(config.workerinput["workerid"].removeprefix("gw")), config.workerinput["workercount"]
        cores = sorted(os.sched_getaffinity(0))
        size = len(cores) // count
        confine(os.getpid(), cores[number % count * size :][:size])


def pytest_xdist_make_scheduler(config, log):
    config.option.loadscopereorder = False  # It would put files of a few long tests last.
    return Scheduler(config, log)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    if hasattr(config, "workerinput"):
        units = defaultdict(list)
        for test in items:
            units[unit_of(test.nodeid)].append(test)
        order = sorted(units, key=lambda unit: -SECONDS.get(unit, sum(map(guess_seconds, units[unit]))))
        items[:] = [test for unit in order for test in units[unit]]
