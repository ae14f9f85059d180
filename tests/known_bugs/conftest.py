"""These tests span all parts, and borrow their fixtures."""

from tests.dashboard.conftest import browser, dashboard, visit  # noqa: F401
from tests.docs.test_shippers import site  # noqa: F401
from tests.history_check.test_verdict import record  # noqa: F401
from tests.loading.conftest import read  # noqa: F401
