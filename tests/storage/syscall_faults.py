"""Fails real system calls under a cluster with traffic, by strace: `python -m tests.storage.syscall_faults`.

Unlike `test_failing_calls.py`, it reaches the calls that native libraries make. It needs the right to trace its own
children, and takes some minutes, so CI does not run it.
"""

import argparse
import contextlib
import itertools
import shutil
import subprocess
import tempfile
import time
import traceback
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import psutil
import pytest

from tests.cluster import Cluster
from tests.storage.test_failing_calls import ERRORS, family, scene_in

CALLS = {
    "open": "openat",
    "read": "pread64,preadv,preadv2",
    "stat": "newfstatat,statx,fstat,statfs",
    "list": "getdents64",
    "name": "rename,renameat,renameat2,unlink,unlinkat,mkdir,link,utimensat",
    "space": "fallocate,fadvise64,sync_file_range,memfd_create",
    "accept": "accept,accept4",
    "socket": "socket,socketpair",
    "connect": "connect",
    "send": "sendto,sendmsg,writev",
    "receive": "recvfrom,recvmsg",
    "spawn": "vfork,clone,clone3,execve,pipe2",
    "write": "pwrite64,pwritev,pwritev2,ftruncate",
    "sync": "fsync,fdatasync",
}
MAY_STOP_A_NODE = ("write", "sync")
NEED_NEW_CONNECTIONS = ("accept", "socket", "connect")


@contextlib.contextmanager
def injected(processes, calls, error, when):
    """Yields a function that counts the calls that have failed."""
    with tempfile.NamedTemporaryFile() as trace:
        command = ["strace", "-f", "-qq", "-o", trace.name, "-e", f"trace={calls}"]
        command += ["-e", f"inject={calls}:error={error}:when={when}", *(f"-p{each.pid}" for each in processes)]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as strace:
            try:
                yield lambda: Path(trace.name).read_bytes().count(b"(INJECTED)")
            finally:
                strace.terminate()
                with contextlib.suppress(subprocess.TimeoutExpired):
                    strace.wait(3)
                strace.kill()  # It hangs if it is to leave a process in the middle of a vfork.


def kill_children(cluster, nodes):
    parents = {cluster.pid(node) for node in nodes}
    for process in family(cluster, nodes):
        with contextlib.suppress(psutil.NoSuchProcess):
            if process.pid not in parents:
                process.kill()


def keep_logs(cluster):
    return shutil.copytree(cluster.dir / "logs", tempfile.mkdtemp(prefix="syscall-faults-"), dirs_exist_ok=True)


def run_kind(seconds, kind):
    """Returns whether the cluster kept its promises."""
    with (
        tempfile.TemporaryDirectory() as folder,
        pytest.MonkeyPatch.context() as patch,
        contextlib.ExitStack() as cleanup,
    ):

        def start_cluster(*flags):
            return cleanup.enter_context(Cluster(Path(folder, "cluster"), *flags))

        scene = cleanup.enter_context(scene_in(Path(folder), start_cluster, patch))
        cluster, failed_calls, deaths = scene.cluster, 0, 0
        try:
            for error, nodes, when in itertools.product(ERRORS, [(0,), (0, 1, 2)], ["1+", "2+3"]):
                with injected(family(cluster, nodes), CALLS[kind], error, when) as count:
                    time.sleep(seconds / 4)
                    if kind in NEED_NEW_CONNECTIONS and len(nodes) == 1:
                        cluster.restart(2)
                    if kind in ("spawn", "socket", "open"):
                        kill_children(cluster, nodes)
                    time.sleep(seconds)
                    failed_calls += count()
                time.sleep(0.3)
                if dead := [node for node in range(3) if not cluster.running(node)]:
                    deaths += len(dead)
                    if kind not in MAY_STOP_A_NODE:
                        print(f"{kind} {error} {when} ended nodes {dead}; see {keep_logs(cluster)}", flush=True)
                    cluster.restart(*dead)
                scene.traffic.goes_on()
            cluster.wait_healthy()
            scene.check_whole() if kind in MAY_STOP_A_NODE else scene.check_unharmed()
        except (AssertionError, TimeoutError):
            print(f"{kind}: FAILED; see {keep_logs(cluster)}\n{traceback.format_exc()}", flush=True)
            return False
        print(f"{kind}: {failed_calls} calls failed, {deaths} nodes stopped, and every event is there", flush=True)
        return kind in MAY_STOP_A_NODE or not deaths


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="*", default=list(CALLS), help=f"any of {', '.join(CALLS)} (default: all)")
    parser.add_argument("--seconds", type=float, default=2.0, help="of each fault")
    parser.add_argument("--jobs", type=int, default=3)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        return not all(list(pool.map(partial(run_kind, options.seconds), options.kinds)))


if __name__ == "__main__":
    raise SystemExit(main())
