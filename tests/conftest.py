"""Fixtures for tests on real clusters. See `cluster.py`."""

import contextlib
import os
import random
import shutil
import signal
from collections.abc import Callable, Generator, Iterator
from pathlib import Path

import pytest

from tests.cluster import Cluster, Etcd
from tests.cores import confine
from tests.s3 import S3, Server, environment

# A shell that starts the tests in the background ignores Ctrl-C, and the commands under test would inherit that.
signal.signal(signal.SIGINT, signal.default_int_handler)

# With no keys and no metadata service, no test can reach a bucket but its own.
for variable in [name for name in os.environ if name.startswith("AWS_")]:
    del os.environ[variable]
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

_running: list[Cluster] = []
_kept: set[Path] = set()
"""The folders of the first failed tests' clusters."""
_MOST_KEPT = 5


class _FirstLines:
    """Names each failure and its error as it happens. pytest's own summary comes at the end, and cuts errors short."""

    def __init__(self, config: pytest.Config) -> None:
        self._config = config

    @pytest.hookimpl(trylast=True)
    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        if report.failed and (terminal := self._config.pluginmanager.get_plugin("terminalreporter")):
            crash = getattr(report.longrepr, "reprcrash", None)
            error = (crash.message if crash else str(report.longrepr)).partition("\n")[0]
            terminal.write_line(f"\nFAILED {report.nodeid} - {error[:500]}")


def pytest_configure(config: pytest.Config) -> None:
    config.pluginmanager.register(_FirstLines(config))
    config.addinivalue_line("markers", "alone: overloads real nodes, so its limits hold only on cores of its own")
    # Simulations walk through sets of names, so workers hash alike in every run. Real nodes must each hash differently.
    if hasattr(config, "workerinput"):
        os.environ.pop("PYTHONHASHSEED", None)
    elif config.getoption("numprocesses", None):
        os.environ.setdefault("PYTHONHASHSEED", "0")


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item: pytest.Item) -> None:
    random.seed(item.nodeid)


@pytest.fixture(autouse=True)
def _all_cores_afterwards(request: pytest.FixtureRequest) -> Iterator[None]:
    cores = os.sched_getaffinity(0)
    yield
    if os.sched_getaffinity(0) != cores:
        confine(os.getpid(), cores)
        assert request.node.get_closest_marker("alone"), "a test that sets a core aside needs the mark `alone`"


def _delete_unless_kept(folder: Path) -> None:
    if folder not in _kept:
        shutil.rmtree(folder, ignore_errors=True)


@contextlib.contextmanager
def _clusters(folder: Path) -> Iterator[Callable[..., Cluster]]:
    with contextlib.ExitStack() as cleanup:

        def start(*flags: str, nodes: int = 3, supervised: bool = False) -> Cluster:
            cluster = Cluster(folder / f"cluster{len(_running)}", *flags, nodes=nodes, supervised=supervised)
            cleanup.callback(_delete_unless_kept, cluster.dir)
            _running.append(cluster)
            cleanup.callback(_running.remove, cluster)
            return cleanup.enter_context(cluster)

        yield start


@pytest.fixture
def start_cluster(tmp_path: Path) -> Iterator[Callable[..., Cluster]]:
    """Starts clusters that last for one test. It takes the arguments of `Cluster`, without the folder."""
    with _clusters(tmp_path) as start:
        yield start


@pytest.fixture(scope="module")
def start_shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Callable[..., Cluster]]:
    """The same, for a module's own fixture."""
    with _clusters(tmp_path_factory.mktemp("shared")) as start:
        yield start


@pytest.fixture(scope="module")
def shared_cluster(start_shared_cluster: Callable[..., Cluster]) -> Cluster:
    """Three nodes with the default settings, for all the tests of a module. Don't fail its nodes."""
    return start_shared_cluster()


@pytest.fixture
def etcd(tmp_path: Path) -> Iterator[Etcd]:
    with Etcd(tmp_path / "etcd") as members:
        yield members


@pytest.fixture(scope="session")
def s3_server(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Server]:
    with Server(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.fixture
def s3(s3_server: Server, monkeypatch: pytest.MonkeyPatch) -> Iterator[S3]:
    """A new bucket, and an environment in which clusters reach it and upload within a second."""
    with contextlib.closing(S3(s3_server)) as bucket:
        for name, value in (environment(bucket.endpoint) | {"KESTREL_SETTLE": "1s"}).items():
            monkeypatch.setenv(name, value)
        yield bucket


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport() -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    if report.failed:
        report.sections += [(f"logs of {cluster.dir}", cluster.logs()) for cluster in _running]
        if len(_kept) < _MOST_KEPT:
            _kept.update(cluster.dir for cluster in _running)
    return report
