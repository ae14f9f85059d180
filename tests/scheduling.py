"""A plugin that hands parallel workers the longest work first, so that they finish together. `scripts/test` loads it.

A file goes to one worker whole, since its tests may share a cluster.
A long one that shares none is handed out test by test. See `journal/ci-time.md`.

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

from tests.cores import confine

ROOT = Path(__file__).parents[1]
CORES_PER_WORKER = 1.6
"""A test that starts a cluster keeps up to so many busy."""
LONG_S = 150
CORES_ALONE = 5
"""One for the nodes, three for a flood, and one for the client that is timed."""
SECONDS = {
    "tests/node/test_failing_batches.py": 450,
    "tests/simulator/test_upsets.py": 400,
    "tests/bucket/test_archive.py": 370,
    "tests/simulator/test_open_windows.py": 230,
    "tests/simulator/test_stripes.py": 230,
    "tests/node/test_rules_through_outages.py": 210,
    "tests/storage/test_failing_calls.py": 210,
    "tests/upgrade/test_spread_under_traffic.py": 230,
    "tests/upgrade/test_under_traffic.py": 200,
    "tests/upgrade/test_full_stop.py": 190,
    "tests/upgrade/test_stripes.py": 120,
    "tests/measures/test_outlasting.py": 180,
    "tests/bucket/test_copies_of_clusters.py": 150,
    "tests/loading/test_kafka.py": 150,
    "tests/history_check/test_short_run.py": 140,
    "tests/node/test_other_clocks.py": 140,
    "tests/node/test_marks.py": 130,
    "tests/bench/test_command.py": 130,
    "tests/control/test_live_changes.py": 130,
    "tests/packaging/test_installing.py": 130,
    "tests/node/test_hanging_identities.py": 130,
    "tests/billing/test_faults.py": 120,
    "tests/storage/test_disk_failures.py": 120,
    "tests/compatibility/test_old_folders.py": 120,
    "tests/node/test_wrong_clocks.py": 120,
    "tests/control/test_safe_to_go_on.py": 110,
    "tests/bucket/test_changed_objects.py": 110,
    "tests/billing/test_overtaken_replay.py": 100,
    "tests/bucket/test_other_stores.py": 100,
    "tests/cli/test_demo.py": 100,
    "tests/node/test_main_job.py": 100,
    "tests/node/test_lost_lists.py": 90,
    "tests/node/test_hanging_definitions.py": 90,
    "tests/meta/test_recovery.py": 90,
    "tests/simulator/test_simulator.py": 80,
    "tests/simulator/test_planted_bugs.py": 80,
    "tests/node/test_slowly_loading_rules.py": 80,
    "tests/storage/test_leftovers.py": 70,
    "tests/dashboard/test_advertisers.py": 70,
    "tests/billing/test_spend.py": 70,
    "tests/dashboard/test_operators.py": 70,
    "tests/billing/test_ledger.py": 70,
    "tests/gateway/test_slow_relay.py": 70,
    "tests/backup/test_faults.py": 70,
    "tests/slowpath/test_against_recount.py": 60,
    "tests/loading/test_kafka_losses.py": 60,
    "tests/serving/test_paused_answers.py": 60,
    "tests/node/test_runs_on_a_cluster.py": 60,
    "tests/simulator/test_undo.py": 60,
    "tests/dashboard/test_changes_under_the_page.py": 60,
    "tests/node/test_drafts.py": 60,
    "tests/cli/test_commands.py": 60,
    "tests/serving/test_faults.py": 60,
    "tests/storage/test_idle_log.py": 60,
    "tests/launch/test_manual.py": 60,
    "tests/node/test_lost_disks.py": 50,
    "tests/node/test_workers.py": 50,
    "tests/measures/test_cluster.py": 50,
    "tests/billing/test_limits.py": 50,
    "tests/simulator/test_rules.py": 50,
}
"""Rough times of what takes a minute or more. A wrong or missing entry costs only time."""


def file_of(test_id):
    return test_id.partition("::")[0]


def guess_seconds(test):
    if "start_cluster" in test.fixturenames:
        return 8
    if test.nodeid.startswith("tests/simulator/") or "start_shared_cluster" in test.fixturenames:
        return 2
    return 0.1


def runs_alone(config):
    return config.option.markexpr == "alone"


@cache
def is_split(file):
    return SECONDS.get(file, 0) >= LONG_S and not re.search("scope=|shared_cluster", (ROOT / file).read_text("utf-8"))


class Scheduler(LoadFileScheduling):
    def _split_scope(self, nodeid):
        return nodeid if runs_alone(self.config) or is_split(file_of(nodeid)) else file_of(nodeid)


@pytest.hookimpl(tryfirst=True)
def pytest_xdist_auto_num_workers(config):
    workers = int(len(os.sched_getaffinity(0)) / (CORES_ALONE if runs_alone(config) else CORES_PER_WORKER))
    return workers if workers > 1 else 0


def pytest_configure(config):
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
        order = sorted(units, key=lambda unit: -SECONDS.get(unit, sum(map(guess_seconds, units[unit]))))
        items[:] = [test for unit in order for test in units[unit]]
