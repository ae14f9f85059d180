import subprocess
import sys
from contextlib import contextmanager

import pytest

from kestrel.bench.usage import CpuMeter

BURN = "import time\nwhile time.process_time() < 0.5: pass\nprint(flush=True)\ninput()"
PARENT = f"""
import subprocess, sys
print(flush=True)
while lane := input():
    subprocess.run([sys.executable, "-c", {BURN!r}, "kestrel.workers.worker", lane])
    print(flush=True)
"""


@contextmanager
def talking_to(program: str, *arguments: str):
    command = [sys.executable, "-c", program, *arguments]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1) as parent:

        def tell(line: str) -> None:
            parent.stdin.write(line + "\n")
            parent.stdout.readline()

        parent.stdout.readline()
        yield CpuMeter([parent.pid]), tell
        parent.stdin.write("\n")


def test_cpu_is_charged_once_by_kind_even_for_processes_never_seen():
    with talking_to(PARENT, "node") as (meter, tell):
        tell("replay")
        meter.sample()
        tell("exit")
        meter.sample()
        tell("step")
        tell("exit")
        meter.sample()
    assert meter.seconds["replay"] == pytest.approx(0.5, abs=0.15)
    assert meter.seconds["exited"] == pytest.approx(0.5, abs=0.15)
    assert "step" not in meter.seconds


FORKING = """
import ctypes, os, time
ballast = b"x" * 200_000_000
print(flush=True)
while lane := input():
    if not os.fork():
        ctypes.CDLL(None).prctl(15, f"kestrel-{lane}".encode())
        while time.process_time() < 0.5: pass
        print(flush=True)
        input()
        os._exit(0)
    os.wait()
    print(flush=True)
"""


def test_forked_workers_are_known_by_name_and_their_shared_pages_count_once():
    with talking_to(FORKING, "kestrel.workers.worker", "warm") as (meter, tell):
        tell("replay")
        meter.sample()
        assert 200e6 < meter.memory() < 300e6
        tell("exit")
        tell("step")
        tell("exit")
        meter.sample()
    assert meter.seconds["replay"] == pytest.approx(0.5, abs=0.15)
    assert meter.seconds["exited"] == pytest.approx(0.5, abs=0.15)
