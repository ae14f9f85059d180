"""Custom rules and later versions of the definition, with the worked examples."""

import errno
import os
import subprocess
import sys
from pathlib import Path
from random import Random

import pyarrow as pa
import pytest

import examples.anonymous_clicks
import examples.quick_clicks
from kestrel.counting.columns import Columns
from kestrel.counting.custom import rule
from kestrel.counting.definition import Counter, check
from kestrel.counting.sandbox import Fault, Sandbox
from kestrel.counting.versions import definition_of
from kestrel.errors import Invalid, Unavailable
from tests.counting.traffic import MINUTE, NOW, any_columns, columns_of, counts_of, epoch, event

ROOT = Path(examples.quick_clicks.__file__).parents[1]
QUICK = {"quick_clicks": {"under_ms": 300}}
SEEN = []


@rule("test_divides", fields={"n": int})
def divides(events):
    return [n is not None and 12 % n == 0 for n in events["n"].to_pylist()]


@rule("test_records", fields={"s": str, "i": int, "f": float, "b": bool, "user": int, "time": int, "extra": str})
def records(events):
    SEEN[:] = events.to_pylist()
    return [False] * len(events)


SHORTAGES = [
    MemoryError(),
    OSError(errno.EMFILE, "Too many open files"),
    RuntimeError("can't start new thread"),
    pa.ArrowException("Unknown error: Failed to launch worker thread: Resource temporarily unavailable"),
]


@rule("test_meets_a_shortage", fields={"n": int})
def meets_a_shortage(events):
    if (number := events["n"][0].as_py()) is not None:
        raise SHORTAGES[number]
    return [True] * len(events)


@rule("test_returns_numbers", fields={"time": int})
def returns_numbers(events):
    return events["time"]


def count(schedule, events):
    counter = Counter()
    counter.add(Columns.from_arrow(columns_of(events).to_arrow()), schedule)
    return counts_of(counter.table())


def test_the_example_rule_comes_before_the_click_cap():
    clicks = [event(type="click", user="u", ms_since_impression=ms) for ms in (20, "99.5", 300, None, "soon")]
    events = [*clicks, event(ms_since_impression=1)]
    assert count([(0, epoch(custom=QUICK, max_clicks_per_user=3))], events) == {("a", "c", MINUTE): (1, 3, 0, 2)}


def test_the_example_version_governs_only_its_own_minutes():
    users = [None, None, None, "10.0.0.1"]
    events = [
        event(type="click", user=user, ip="10.0.0.1", time=time) for time in (NOW, NOW + 60_000) for user in users
    ]
    schedule = [(0, epoch(1, max_clicks_per_user=1)), (MINUTE + 1, epoch(2, definition=2, max_clicks_per_user=1))]
    assert count(schedule, events) == {("a", "c", MINUTE): (0, 4, 0, 0), ("a", "c", MINUTE + 1): (0, 2, 0, 2)}


def test_fields_are_read_as_declared():
    fitting = event(s='é\n"', i=-7, f=1e-7, b=True, user="12", extra={"a": [1]})
    unfitting = event(s=None, i=2**70, f="1e999", b=1, user="u", nested={"s": "x"})
    definition_of(epoch(custom={"test_records": None})).blocked(columns_of([fitting, unfitting]))
    read = {"s": 'é\n"', "i": -7, "f": 1e-7, "b": True, "user": 12, "time": NOW, "extra": '{"a": [1]}'}
    assert [read, {**dict.fromkeys(read), "time": NOW}] == SEEN


@pytest.mark.parametrize("size", [1, 3, 7, 100])
def test_a_rule_that_raises_gives_the_same_verdicts_in_any_batch(size):
    random, definition = Random(size), definition_of(epoch(custom={"test_divides": {}}))
    events = [event(n=random.randrange(6)) for _ in range(100)]
    batches = (any_columns(random, events[start : start + size]) for start in range(0, len(events), size))
    verdicts = [verdict for batch in batches for verdict in definition.blocked(batch).tolist()]
    assert verdicts == [each["n"] in (1, 2, 3, 4) for each in events]


@pytest.mark.parametrize("number", range(len(SHORTAGES)))
def test_a_shortage_on_this_machine_lets_no_event_pass_a_rule_and_exempts_none(number):
    definition = definition_of(epoch(custom={"test_meets_a_shortage": {}}))
    with pytest.raises(type(SHORTAGES[number])):
        definition.blocked(columns_of([event(n=number)]))
    arguments = "test_meets_a_shortage", {}, pa.table({"n": [number]}), 30
    if number:
        with pytest.raises(Unavailable, match="threads, descriptors"):
            Sandbox().attempt(*arguments)
    else:
        assert Sandbox().attempt(*arguments).fault is Fault.MEMORY


@pytest.mark.parametrize(
    "custom",
    [{"quick_clicks": {}}, {"quick_clicks": {"under_ms": "x"}}, {"quick_clicks": 3}, {"test_returns_numbers": {}}],
)
def test_a_rule_that_cannot_work_is_refused_at_once(custom):
    with pytest.raises(Invalid, match="check its parameters"):
        check(epoch(custom=custom))


def test_a_name_is_registered_once():
    with pytest.raises(ValueError, match="needs a new name"):
        rule("quick_clicks", fields={"ip": str})(divides)


def check_in_a_new_process(plugins, *paths):
    program = """
from kestrel.counting.definition import check
from kestrel.counting.epoch import Epoch, Rules
check(Epoch(2, Rules(custom={"quick_clicks": {"under_ms": 1}}), definition=2))
"""
    environment = {**os.environ, "KESTREL_PLUGINS": plugins, "PYTHONPATH": os.pathsep.join(map(str, [ROOT, *paths]))}
    return subprocess.run([sys.executable, "-c", program], env=environment, capture_output=True, text=True)


def test_plugins_load_from_the_environment_and_from_entry_points(tmp_path):
    package = tmp_path / "fraud-1.0.dist-info"
    package.mkdir()
    (package / "METADATA").write_text("Name: fraud\nVersion: 1.0\n")
    (package / "entry_points.txt").write_text("[kestrel.plugins]\nquick = examples.quick_clicks\n")
    assert check_in_a_new_process("no_such_module, examples.anonymous_clicks", tmp_path).returncode == 0


def test_a_process_that_lacks_a_version_says_why():
    last_line = check_in_a_new_process("no_such_module").stderr.splitlines()[-1]
    assert "definition version 2 is not installed" in last_line and "no_such_module failed to load" in last_line
