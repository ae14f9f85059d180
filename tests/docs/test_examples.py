"""The docs' examples run as they are written, against real clusters. Only the ports are changed."""

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from tests.cluster import Ports
from tests.docs.pages import examples

# `kestrel up` belongs in another terminal, and curl must fail where a reader would see a problem.
PRELUDE = r"""
set -eEuo pipefail
trap 'echo "failed: $BASH_COMMAND"' ERR
trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT
kestrel() {
  if [[ $1 != up ]]; then command kestrel "$@"; return; fi
  env kestrel up --port 7400 "${@:2}" &
  until [[ -f $3/cluster.json ]]; do kill -0 $!; sleep 0.1; done
}
curl() {
  local status=0
  command curl --noproxy '*' "$@" >answer || status=$?
  cat answer; echo
  [[ $status == 0 || $* == *--max-time* ]] && ! grep -q '"type":"/problems/' answer
}
"""


@pytest.fixture
def shell(tmp_path):
    """Runs blocks one after another in one shell, and returns what they print."""
    ports = Ports(200)
    environment = {**os.environ, "PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"}

    def run(blocks):
        script = re.sub(r"\b7[45]00\b", lambda port: str(int(port[0]) - 7400 + ports.first), PRELUDE + "".join(blocks))
        with subprocess.Popen(
            ["bash", "-c", script],
            cwd=tmp_path,
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            text=True,
            start_new_session=True,
        ) as bash:
            try:
                output = bash.communicate(timeout=600)[0]
            finally:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(bash.pid, signal.SIGTERM)
        assert bash.returncode == 0, output[-2000:]
        return output

    yield run
    ports.release()


def test_the_readme(shell):
    # The demo has its own test, and this is one of those that the other script runs.
    output = shell(block for block in examples("README.md", "sh") if not block.startswith("scripts/"))
    assert re.search(r"spring +0 +1 +0 +0 +provisional", output)


def test_the_budgets(shell):
    assert re.search(r"(?s)112\.00.*-12\.00.*-35\.00.*total +65\.00", shell(examples("docs/budgets.md", "sh")))


def test_the_tutorial(shell, tmp_path):
    output = shell(examples("docs/tutorial.md", "sh"))
    for promised in (
        r"spring +1 +1 +0 +0 +(provisional|exact)",
        r"spring +8,900 +1,100 +462\.25",
        r"-1,000 clicks, -400\.00 USD",
        r"-1,000 +-400\.00 +adjusts",
        r"(?s)462\.25 +USD.*-400\.00 +USD.*OK: ",
    ):
        assert re.search(promised, output), output
    assert (tmp_path / "acme.csv").stat().st_size


def test_the_hunt_for_a_click_farm(shell):
    output = shell(examples("docs/fraud.md", "sh"))
    for promised in (
        r"acme +11,200 +1,400 +0 +0 +12\.5%\nglobex +10,000 +200 +0 +0 +2\.0%",
        r"prizes\.example +3,200 +1,240 +0 +0 +38\.8%",
        r"(prizes\.example +203\.0\.113\.\d +300 +300 +0 +0 +100\.0%\n){4}",
        r"spring +0 +0 +0 +1 +exact",
        r"spring +0 +0 +0 +1 +provisional",
        r"-1,200 impressions, -1,200 clicks, -483\.00 USD",
        r"block_ips +the replayed events +1,200 +1,20[12]",
        r"prizes\.example +2,000 +40 +1,200 +1,200",
        r"-1,200 +-1,200 +-483\.00 +adjusts",
        r"\n2400\n",
    ):
        assert re.search(promised, output), output


def test_the_curl_examples(shell):
    output = shell(["kestrel up --dir data\n", *examples("docs/api.md", "sh")])
    (sent,) = (json.loads(line) for line in output.splitlines() if line.startswith('{"saved":') and "pending" in line)
    opaque = {"receipt": "", "mark": ""}
    assert sent["mark"] and sent | opaque == json.loads(examples("docs/api.md", "json")[1]) | opaque
    assert "data: " in output and '"position"' in output


def test_the_python_examples(shared_cluster, tmp_path):
    access = {"KESTREL_URL": ",".join(shared_cluster.gateways), "KESTREL_TOKEN": shared_cluster.admin_token}
    for example in examples("docs/client.md", "python"):
        command = [sys.executable, "-W", "error", "-c", example]
        subprocess.run(command, env=os.environ | access, cwd=tmp_path, check=True)
