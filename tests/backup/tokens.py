"""What the tests of tokens and restores share."""

import contextlib
import os
import shutil
import subprocess

from tests.backup.story import FLAGS, confirm, run
from tests.cluster import KESTREL, Cluster, wait_until

KEEP, END = "--keep-tokens", "--end-tokens"


def issue(cluster, kind, token=None):
    return cluster.post("/v1/tokens", {"kind": kind}, token=token).json()["token"]


def revoke(cluster, text, token=None):
    return cluster.request("DELETE", f"/v1/tokens/{text.split('.')[2]}", token=token)


def statuses(cluster, *tokens):
    return [cluster.get("/v1/token", token=token).status for token in tokens]


def expect(cluster, *, valid=(), ended=(), waiting=()):
    """At every gateway. A failure names the token."""
    for status, tokens in (401, ended), (503, waiting), (200, valid):
        for number, token in enumerate(tokens):

            def holds(token=token, status=status):
                return all(cluster.get("/v1/token", token=token, node=node).status == status for node in range(3))

            wait_until(holds, f"{status} for token {number} of its list, {token}")


def namespace_of(cluster):
    words = cluster.nodes[0]["command"]
    return words[words.index("--namespace") + 1]


def command(cluster, token, *arguments):
    env = os.environ | {"KESTREL_URL": cluster.gateways[0], "KESTREL_TOKEN": token}
    return subprocess.run([*KESTREL, *arguments], env=env, capture_output=True, text=True)


def successor(old, folder, *flags):
    """A cluster with the old one's secret, which awaits a restore."""
    folder.mkdir()
    shutil.copy(old.dir / "secret", folder)
    return Cluster(folder, *FLAGS, *flags, "--restoring")


@contextlib.contextmanager
def restored(old, folder, choice, *flags):
    """From the backup beside that folder."""
    with successor(old, folder, *flags) as new:
        run(new, "restore", folder.parent / "backup", choice)
        confirm(new)
        yield new
