import subprocess
import sys
from pathlib import Path

from checks.history.local import PORTS
from tests.cluster import Ports


def passing_check(*arguments: str) -> str:
    """Runs the history check on a local cluster, and returns its output."""
    ports = Ports(PORTS)
    command = [sys.executable, "-m", "checks.history", "--port", str(ports.first), *arguments]
    with subprocess.Popen(command, cwd=Path(__file__).parents[2], stdout=subprocess.PIPE, text=True) as run:
        try:
            output, _ = run.communicate()
        finally:
            run.terminate()
            ports.release()
    print(output)
    assert run.returncode == 0
    assert output.splitlines()[-1].startswith("PASS")
    return output
