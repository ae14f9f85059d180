"""The manual's steps for growing, shrinking, upgrading and restoring, run as they are written on loopback machines."""

import contextlib
import json
import os
import re
import shlex
import subprocess
from pathlib import Path

import pytest

from tests.backup import story
from tests.cluster import KESTREL, Etcd, Ports, wait_until
from tests.docs.pages import ROOT

START = story.days_ago(3)
FIRST = "k1", "k2", "k3"
AS_THE_SERVICE = "runuser -u kestrel -- /opt/kestrel/bin/"


def steps(page: str, heading: str) -> list[list[str]]:
    """The lines of each example under that heading."""
    section = (ROOT / "docs" / page).read_text().partition(f"\n## {heading}\n")[2].partition("\n## ")[0]
    blocks = re.findall(r"```sh\n(.*?)```", section, re.DOTALL)
    return [[line.strip() for line in block.strip().splitlines()] for block in blocks]


class Fleet:
    """It stands in for systemd, and moves the manual's paths into a folder."""

    def __init__(self, root: Path, etcd: Etcd, ports: Ports) -> None:
        self._root, self._etcd, self._port = root, etcd, ports.first
        self._running: dict[str, subprocess.Popen] = {}
        for folder in "etc/prometheus", "mnt/backups":
            (root / folder).mkdir(parents=True)
        (root / "secret").write_text("0123456789abcdef" * 4)
        self._env = os.environ | {"KESTREL_URL": ",".join(f"http://{self.address(name)}" for name in FIRST)}
        self._env["KESTREL_TOKEN"] = self.run([f"kestrel cluster admin-token {root}/secret"]).strip()
        self.namespace, self.counting = "old", '[counting]\npartitions = 2\nlateness = "1s"\nahead = "1s"'

    def address(self, name: str) -> str:
        return f"127.0.0.1:{self._port + 10 * int(name[1])}"

    def start(self, *names: str, command: str = "kestrel machine /etc/kestrel/machine.toml") -> None:
        for name in names:
            (file := self._root / f"{name}.toml").write_text(
                f'etcd = ["{self._etcd.location}"]\nsecret_file = "secret"\nname = "{name}"\nnodes = 1\n'
                f'dir = "{self.namespace}/{name}"\nnamespace = "{self.namespace}"\nexpected_nodes = 3\n'
                f"port = {self.address(name).partition(':')[2]}\n{self.counting}"
            )
            words = shlex.split(command.replace("/etc/kestrel/machine.toml", str(file)))
            self._running[name] = subprocess.Popen([*KESTREL, *words[1:]])

    def stop(self, *names: str) -> None:
        stopping = [self._running.pop(name) for name in names or list(self._running)]
        for process in stopping:
            process.terminate()
        for process in stopping:
            process.wait(60)

    def run(self, lines: list[str], on: tuple[str, ...] = FIRST) -> str:
        said = ""
        for line in lines:
            if "systemctl restart" in line:
                self.stop(*on)
                self.start(*on)
            elif line.startswith("systemctl"):
                {"stop": self.stop, "start": self.start}[line.split()[1]](*on)
            elif line.startswith(f"{AS_THE_SERVICE}kestrel machine"):
                self.start(*on, command=line.removeprefix(AS_THE_SERVICE))
            elif "pip install" not in line:
                moved = re.sub(r" (/etc|/mnt)/", rf" {self._root}\1/", line)
                script = f'kestrel() {{ {shlex.join(KESTREL)} "$@"; }}; {moved}'
                done = subprocess.run(
                    ["bash", "-c", script], env=self._env, capture_output=True, text=True, timeout=300
                )
                assert done.returncode == 0, f"{line}: {done.stdout}{done.stderr}"
                said += done.stdout
        return said

    def targets(self) -> list[str]:
        groups = json.loads((self._root / "etc/prometheus/kestrel-targets.json").read_text())
        return [target for group in groups for target in group["targets"]]

    def counts(self) -> list[dict]:
        answer = json.loads(
            self.run([f"kestrel counts a0 --from {START} --to {START + story.DAY} --step total --json"])
        )
        return [window["campaigns"] for window in answer["windows"]]


@pytest.fixture
def fleet(tmp_path):
    with contextlib.ExitStack() as cleanup:
        cleanup.callback((ports := Ports(50)).release)
        fleet = Fleet(tmp_path, cleanup.enter_context(Etcd(tmp_path / "etcd", 1)), ports)
        cleanup.callback(fleet.stop)
        fleet.start(*FIRST)
        (tmp_path / "events.ndjson").write_text("\n".join(map(json.dumps, story.history(START))))
        fleet.run(["kestrel cluster wait", f"kestrel import {tmp_path}/events.ndjson"])
        yield fleet


def test_growing_and_shrinking_keep_prometheuss_targets_current(fleet: Fleet):
    grow, shrink = steps("deploy.md", "Changing a running cluster")
    before = fleet.counts()
    fleet.start("k4")
    wait_until(lambda: "k4-0" in fleet.run(["kestrel status"]), "the machine to join")
    fleet.run(grow)
    assert fleet.targets() == [fleet.address(name) for name in (*FIRST, "k4")]
    fleet.run(shrink, on=("k4",))
    assert fleet.targets() == [fleet.address(name) for name in FIRST]
    assert fleet.counts() == before and before[0]


def test_the_upgrades_checklist_keeps_every_count(fleet: Fleet):
    before = fleet.counts()
    _, restart, finish = steps("upgrading.md", "From 0.7.0")
    for name in FIRST:
        fleet.run(restart, on=(name,))
    assert "upgrade is finished" in fleet.run(finish)
    assert fleet.counts() == before


def test_a_backup_is_restored_onto_machines(fleet: Fleet):
    check, start, restore, confirm = steps("runbook.md", "Restoring a backup")
    before, token = fleet.counts(), fleet.run(["kestrel token advertiser a0"]).strip()
    fleet.run(["kestrel backup /mnt/backups/kestrel"])
    fleet.stop()
    fleet.namespace, fleet.counting = "new", "".join(fleet.run(check).partition("[counting]")[1:])
    fleet.run(start)
    fleet.run(restore)
    assert fleet.counts() == before
    assert "advertiser" not in fleet.run(["kestrel token list"]).partition("\n")[2]
    fleet.run(confirm)
    fleet.run([f"KESTREL_TOKEN={token} kestrel counts a0"])
