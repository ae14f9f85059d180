from collections.abc import Callable

import pytest

from tests.cluster import Cluster
from tests.network.model import History


@pytest.fixture(scope="module")
def history(start_shared_cluster: Callable[..., Cluster]) -> History:
    return History(start_shared_cluster("--lateness", "30m", "--partitions", "3"))
