"""Refuses requests while the cluster is closed for a restore."""

from kestrel.cluster.restore import RestoreLock
from kestrel.errors import Unavailable
from kestrel.http.api import Api, Endpoint

_OPEN_PATHS = (
    "/v1/restore",
    "/v1/status",
    "/v1/census",
    "/v1/token",
    "/v1/secret/",
    "/v1/nodes/",
    "/v1/drain-check",
    "/v1/partitions/",
    "/v1/upgrade/",
)


def install(api: Api, restore_lock: RestoreLock) -> None:
    def guard(endpoint: Endpoint) -> None:
        if restore_lock.closed and endpoint.path.startswith("/v1/") and not endpoint.path.startswith(_OPEN_PATHS):
            raise Unavailable(restore_lock.closed)

    api.guards.append(guard)
