"""A table's half-written last line is not taken for a row."""

import os
import subprocess
import sys
from collections import Counter

import pytest

from kestrel.cli.main import main
from kestrel.loading import writers
from tests.known_bugs.clusters import polls
from tests.serving.reading import ok, this_minute


@pytest.fixture
def log(shared_cluster, tmp_path, request):
    """Writes a log whose last campaign is cut short, and gives a function that imports it and counts the clicks."""
    path, minute, advertiser = tmp_path / "log.csv", this_minute(), request.node.name
    rows = "".join(f"e{n},{minute},click,{advertiser},spring-sale\n" for n in range(3))
    path.write_text("id,time,type,advertiser,campaign\n" + rows.removesuffix("-sale\n"))

    def run():
        status = main(["import", str(path), "--rejects", str(tmp_path / "rejects"), "--dir", str(shared_cluster.dir)])
        (window,) = ok(polls(shared_cluster, minute, advertiser))["windows"]
        return status, {name: tally["clicks"] for name, tally in window["campaigns"].items()}

    return path, run


def test_it_waits_for_the_writer(log):
    path, run = log
    with path.open("a") as file:
        writer = subprocess.Popen([sys.executable, "-c", "print(input())"], stdin=subprocess.PIPE, stdout=file)
    with writer:
        assert run() == (1, {"spring-sale": 2})
        writer.communicate(b"-sale\n")
    assert run() == (0, {"spring-sale": 3})


def test_it_waits_for_a_writer_that_has_started_it(log, shared_cluster, tmp_path):
    with log[0].open("a"):
        result = shared_cluster.cli("import", log[0], "--rejects", tmp_path / "rejects")
    assert result.returncode == 1 and "still being written" in result.stderr


@pytest.mark.parametrize("end", ["-sale", "-sales", "time"])
def test_a_finished_file_needs_no_last_line_end(log, end):
    path, run = log
    path.write_text(path.read_text() + end)
    assert run() == (0, Counter(["spring-sale", "spring-sale", f"spring{end}"]))


def test_a_cut_copy_and_then_the_whole_log_count_rightly(log):
    path, run = log
    assert run() == (1, {"spring-sale": 2})
    path.write_text(path.read_text() + "-sale\n")
    assert run() == (0, {"spring-sale": 3})


@pytest.mark.parametrize(
    ("field", "above", "last", "is_cut"),
    [
        ("advertiser", ["acme", "zenith"], "zen", True),
        ("campaign", ["c1", "c12"] * 20_000, "c", True),
        ("campaign", ["c1", "c12"], "c1", False),
        ("campaign", ["c12"], "c1\n", False),
        ("campaign", [], "c1", False),
        ("id", [f"{n:08x}" for n in range(20)], "0000f", True),
        ("id", [f"{n:08x}" for n in range(20)], "0000ffff", False),
        ("id", [str(n) for n in range(20, 1, -1)], "1", False),
        ("user", ["u10", "u11"], "u1", False),
    ],
    ids=lambda value: str(value)[:12],
)
def test_a_last_cell_is_judged_by_those_above(read, field, above, last, is_cut):
    row = {"id": "e", "time": "1799064000000", "type": "click", "advertiser": "a", "campaign": "c"}
    row.pop(field, None)
    lines = [",".join([*row, field]), *(",".join([*row.values(), cell]) for cell in [*above, last])]
    lines[1:] = [line if field == "id" else f"{number}{line}" for number, line in enumerate(lines[1:])]
    result = read("\n".join(lines))
    assert (result.status, len(result.events)) == (is_cut, len(above) + (not is_cut))
    assert all("cut off" in reason for reason in result.rejects.values())


def test_files_that_lie_still_share_one_look_at_the_processes(tmp_path, monkeypatch):
    looks = []
    monkeypatch.setattr(writers, "_open_for_writing", lambda: looks.append(1) or set())
    for number in range(5):
        (path := tmp_path / str(number)).write_text("x")
        os.utime(path, (1000, 1000))
        assert not writers.is_being_written(str(path), 1)
    assert len(looks) <= 1
