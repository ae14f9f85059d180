"""Files that have their copies, and wait for the record that publishes them."""

import asyncio
from collections.abc import Iterable, Sequence
from typing import Self

from msgspec.structs import replace

from kestrel.cluster.leaders import AskRoute, KnownRoute
from kestrel.errors import Unavailable
from kestrel.log.route import Route
from kestrel.slowpath.host import Host
from kestrel.timeline.files import FileRef
from kestrel.timeline.stripes import is_stripe


class Unpublished:
    """Repairs, drains and `cluster wait` know nothing of these files, but they do know the logs.

    So a copy counts only while its node stays a replica of the log that made it, without a restart.
    """

    def __init__(self, node: Host) -> None:
        self._node = node
        self._routes: dict[str, Route] = {}

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.release()

    def release(self) -> None:
        self._node.files.spreading.difference_update(self._routes)

    def add(self, files: Iterable[FileRef], route: Route) -> None:
        """`route` is their log's, from before they were copied. No holder will be told that they are garbage."""
        for file in files:
            self._routes[file.name] = route
            self._node.files.spreading.add(file.name)

    async def confirm(self, files: Sequence[FileRef]) -> tuple[FileRef, ...]:
        """Returns them without the holders that have left. Publish them at once, or make them again if it raises."""
        stripes = sorted({route.partition for route in self._routes.values() if is_stripe(route.partition)})
        for outcome in await asyncio.gather(*map(self._refresh_route, stripes), return_exceptions=True):
            if outcome:
                raise outcome
        return tuple(map(self._with_present_holders, files))

    async def _refresh_route(self, stripe: int) -> None:
        """This node's watch on the metadata store may be behind."""
        if route := (await self._node.leaders.call(stripe, AskRoute(stripe), KnownRoute)).route:
            self._node.view.learn(route)

    def _with_present_holders(self, file: FileRef) -> FileRef:
        before = self._routes[file.name]
        now = route_of(self._node, before.partition)
        unchanged = {node for node, _ in _runs(before) & _runs(now)}
        if len(unchanged.intersection(file.holders)) < 2:
            raise Unavailable(f"the replicas of log {now.partition} have changed, so its new files are made again")
        return replace(file, holders=tuple(node for node in file.holders if node in now.nodes))


def route_of(node: Host, log: int) -> Route:
    if (route := node.view.routes.get(log)) is None:
        raise Unavailable(f"{node.name} does not know the replicas of log {log}")
    return route


def _runs(route: Route) -> set[tuple[str, str]]:
    return {(voter.node, voter.incarnation) for voter in route.voters}
