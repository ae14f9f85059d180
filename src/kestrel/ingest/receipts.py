"""A receipt names a log position in each partition that holds pending events. No node has to remember it."""

import asyncio
from collections.abc import Callable, Iterable, Mapping
from itertools import starmap

import msgspec

from kestrel.cluster.leaders import Leaders
from kestrel.errors import Conflict, NotFound, Unavailable
from kestrel.http.api import Access, Api
from kestrel.http.messages import Request, Response, json_response
from kestrel.http.tokens import Signer, decode, encode
from kestrel.keyring import Keyring
from kestrel.partition.submit import Archived, Positions
from kestrel.timeline.stripes import home_of

_PREFIX = "r2."
_UNNAMED_PREFIX = "r1."
"""Format 1 does not name its cluster."""
_ID_CHARACTERS = 12
_ASK_TIMEOUT_S = 3.0
_HEAD_START_S = 0.1


class Receipts:
    def __init__(
        self, secrets: Keyring | str, leaders: Leaders, cluster: str, source: Callable[[], Iterable[str]]
    ) -> None:
        """`source` gives the ids of the clusters that this one descends from by restores."""
        self._cluster, self._source = cluster[:_ID_CHARACTERS], source
        self._signer = Signer(secrets, "receipt")
        self._leaders = leaders

    def install(self, api: Api) -> None:
        api.route("GET", "/v1/receipts/{receipt}", self.get, Access.INGEST)

    def issue(self, positions: Mapping[int, Positions]) -> str:
        return self._signer.sign(_PREFIX + encode(msgspec.msgpack.encode((self._cluster, positions))))

    async def get(self, request: Request) -> Response:
        positions = self._read(request.params["receipt"])
        # Most questions come too early, and one partition is enough to say so.
        first = asyncio.ensure_future(self._reached(*positions.popitem()))
        try:
            await asyncio.wait([first], timeout=_HEAD_START_S)
            if first.done() and not first.exception() and not first.result():
                return json_response({"saved": False})
            results = await asyncio.gather(first, *starmap(self._reached, positions.items()), return_exceptions=True)
        finally:
            first.cancel()
        for result in results:
            # One partition that is not there yet settles the answer, even while another can't be reached.
            if isinstance(result, BaseException) and not (isinstance(result, Unavailable) and False in results):
                raise result
        return json_response({"saved": False not in results})

    def _read(self, receipt: str) -> dict[int, Positions]:
        text, _ = self._signer.verify(receipt) or ("", "")
        if text.startswith(_UNNAMED_PREFIX):
            return msgspec.msgpack.decode(decode(text.removeprefix(_UNNAMED_PREFIX)), type=dict[int, Positions])
        if not text.startswith(_PREFIX):
            raise NotFound("this cluster did not issue that receipt, or has retired its secret; send the events again")
        content = decode(text.removeprefix(_PREFIX))
        cluster, positions = msgspec.msgpack.decode(content, type=tuple[str, dict[int, Positions]])
        if cluster != self._cluster and all(cluster != each[:_ID_CHARACTERS] for each in self._source()):
            raise Conflict("this receipt is of another cluster that had the same secret; send the events again")
        return positions

    async def _reached(self, partition: int, positions: Positions) -> bool:
        first, last = (positions, positions) if isinstance(positions, int) else positions
        return (
            await self._leaders.call(home_of(partition), Archived(partition, last, first), int, _ASK_TIMEOUT_S) >= last
        )
