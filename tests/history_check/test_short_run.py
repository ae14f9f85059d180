"""The history check on a real cluster, through a few seeded faults."""

import subprocess
import sys
from pathlib import Path

from checks.history.local import PORTS
from tests.cluster import Ports


def test_every_promise_holds_through_faults() -> None:
    ports = Ports(PORTS)
    command = [sys.executable, "-m", "checks.history", "--seed", "1", "--port", str(ports.first), "--duration", "90"]
    command += ["--rate", "1000", "--readers", "3", "--faults", "kill,kill-all,pause-two,empty,roll-back,flip-bits"]
    with subprocess.Popen(command, cwd=Path(__file__).parents[2], stdout=subprocess.PIPE, text=True) as run:
        try:
            output, _ = run.communicate()
        finally:
            run.terminate()
            ports.release()
    print(output)
    assert run.returncode == 0
    assert output.splitlines()[-1].startswith("PASS")
    assert output.count("; recovered ") >= 2
