import re
import subprocess
import sys
from pathlib import Path

import pytest

from checks.history.local import PORTS
from tests.cluster import Ports


def passing_check(*arguments: str) -> str:
    """Runs the history check on a local cluster, and returns its output."""
    ports = Ports(PORTS)
    command = [sys.executable, "-m", "checks.history", "--port", str(ports.first), *arguments]
    root = Path(__file__).parents[2]
    with subprocess.Popen(command, cwd=root, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as run:
        try:
            output, _ = run.communicate()
        finally:
            run.terminate()
            ports.release()
    print(output)
    if run.returncode or not any(line.startswith("PASS") for line in output.splitlines()):
        pytest.fail(explain(output, run.returncode), pytrace=False)
    return output


def explain(output: str, status: int) -> str:
    """The first line names the broken checks, with one example. A check that crashed gives its last words."""
    lines = output.splitlines()
    verdict = [line for line in lines if line.startswith("FAIL")]
    examples = [line for line in lines if line.startswith("VIOLATION")]
    kept = [f"The record and the nodes' logs are in {folder}" for folder in re.findall(r"\bkept (/.+)", output)]
    kept = kept or [f"The nodes' logs are in {folder}" for folder in re.findall(r"starting a cluster in (/.+)", output)]
    if not verdict:
        return "\n".join([f"the check ended with status {status}: {''.join(lines[-1:])}", *kept, *lines[-20:-1]])
    return "\n".join([". ".join(verdict + examples[:1]), *kept, *examples[1:]])
