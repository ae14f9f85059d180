"""A table's half-written last line is not taken for a row."""

import os
import subprocess
import sys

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


def test_a_finished_file_needs_no_last_line_end(log):
    assert log[1]() == (0, {"spring-sale": 2, "spring": 1})


def test_files_that_lie_still_share_one_look_at_the_processes(tmp_path, monkeypatch):
    looks = []
    monkeypatch.setattr(writers, "_open_for_writing", lambda: looks.append(1) or set())
    for number in range(5):
        (path := tmp_path / str(number)).write_text("x")
        os.utime(path, (1000, 1000))
        assert not writers.is_being_written(str(path), 1)
    assert len(looks) <= 1
