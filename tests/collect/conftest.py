import contextlib

import pytest

from tests.collect.collector import Collector


@pytest.fixture
def collect(tmp_path):
    """Starts a collector. Without a cluster, its events stay in the queue."""
    with contextlib.ExitStack() as cleanup:

        def start(*flags, cluster=tmp_path / "no-cluster"):
            workers = () if "--workers" in flags else ("--workers", "1")
            return cleanup.enter_context(contextlib.closing(Collector(tmp_path, cluster, *workers, *flags)))

        yield start
