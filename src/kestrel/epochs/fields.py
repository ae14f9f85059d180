"""`GET /v1/measured-fields`: the fields that sums and views read, so that an import can check its columns."""

from __future__ import annotations

import asyncio
from collections import defaultdict

from kestrel.epochs import orders
from kestrel.epochs.host import Host
from kestrel.http.api import Access
from kestrel.http.messages import Request, Response, json_response


def install(node: Host) -> None:
    if node.api is not None:
        node.api.route("GET", "/v1/measured-fields", _Answers(node).get, Access.INGEST)


class _Answers:
    """A cluster may hold tens of thousands of orders, so an answer is kept until the metadata changes."""

    def __init__(self, node: Host) -> None:
        self._node = node
        self._kept: list[object] = []
        node.view.on_change(self._forget)

    def _forget(self) -> None:
        self._kept = []  # A new list, so that an answer which is under way is not kept.

    async def get(self, request: Request) -> Response:
        if not (kept := self._kept):
            kept.append(await _fields(self._node))
        return json_response(kept[0])


async def _fields(node: Host) -> object:
    """Of all orders, since an imported event may fall under any epoch."""
    sums, views = defaultdict[str, set[str]](set), set[str]()
    for count, order in enumerate(orders.after(node.view, 1), 1):
        for kind, field in order.epoch.sums.items():
            sums[field].add(kind)
        views.update(*order.epoch.views.values())
        if count % orders.AT_ONCE == 0:
            await asyncio.sleep(0)
    return {
        "sums": [{"field": field, "types": sorted(kinds)} for field, kinds in sorted(sums.items())],
        "views": sorted(views),
    }
