"""A receipt names a log position in each partition that holds pending events. No node has to remember it."""

import asyncio
from collections.abc import Callable, Iterable

import msgspec

from kestrel.cluster.leaders import Leaders
from kestrel.errors import Conflict, NotFound, Unavailable
from kestrel.http.api import Access, Api
from kestrel.http.messages import Request, Response, json_response
from kestrel.http.tokens import Signer, decode, encode
from kestrel.keyring import Keyring
from kestrel.partition.submit import Archived, Positions
from kestrel.timeline.histories import NAMES
from kestrel.timeline.stripes import home_of

_FORMAT_1, _FORMAT_2, _FORMAT_3 = "r1.", "r2.", "r3."
"""Format 2 also names its cluster, and format 3 its histories. Only a log at level 8 has any."""
_ByLog = dict[int, int | tuple[int, int]]
"""Before format 3: a position, or the first and the last."""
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

    def issue(self, time: int, positions: Positions) -> str:
        content: object
        if any(run in NAMES for _, run in positions):
            places = [(log, run, first, last - first) for (log, run), (first, last) in positions.items()]
            prefix, content = _FORMAT_3, (self._cluster, time, places)
        else:
            by_log: _ByLog = {}
            for (log, _), (first, last) in positions.items():
                if (known := by_log.get(log)) is not None:
                    first, last = min(first, _ends(known)[0]), max(last, _ends(known)[1])
                by_log[log] = first if first == last else (first, last)
            prefix, content = _FORMAT_2, (self._cluster, by_log)
        return self._signer.sign(prefix + encode(msgspec.msgpack.encode(content)))

    async def get(self, request: Request) -> Response:
        questions = self._read(request.params["receipt"])
        # Most questions come too early, and one partition is enough to say so.
        first = asyncio.ensure_future(self._reached(questions.pop()))
        try:
            await asyncio.wait([first], timeout=_HEAD_START_S)
            if first.done() and not first.exception() and not first.result():
                return json_response({"saved": False})
            results = await asyncio.gather(first, *map(self._reached, questions), return_exceptions=True)
        finally:
            first.cancel()
        for result in results:
            # One partition that is not there yet settles the answer, even while another can't be reached.
            if isinstance(result, BaseException) and not (isinstance(result, Unavailable) and False in results):
                raise result
        return json_response({"saved": False not in results})

    def _read(self, receipt: str) -> list[Archived]:
        text, _ = self._signer.verify(receipt) or ("", "")
        if (prefix := text[: len(_FORMAT_1)]) not in (_FORMAT_1, _FORMAT_2, _FORMAT_3):
            raise NotFound("this cluster did not issue that receipt, or has retired its secret; send the events again")
        content = decode(text.removeprefix(prefix))
        if prefix == _FORMAT_1:
            return _questions(msgspec.msgpack.decode(content, type=_ByLog))
        if prefix == _FORMAT_2:
            cluster, by_log = msgspec.msgpack.decode(content, type=tuple[str, _ByLog])
            questions = _questions(by_log)
        else:
            cluster, time, places = msgspec.msgpack.decode(content, type=tuple[str, int, list[list[int]]])
            questions = [Archived(log, first + more, first, run, time) for log, run, first, more in places]
        if cluster != self._cluster and all(cluster != each[:_ID_CHARACTERS] for each in self._source()):
            raise Conflict("this receipt is of another cluster that had the same secret; send the events again")
        return questions

    async def _reached(self, question: Archived) -> bool:
        return await self._leaders.call(home_of(question.partition), question, int, _ASK_TIMEOUT_S) >= question.position


def _ends(positions: int | tuple[int, int]) -> tuple[int, int]:
    return (positions, positions) if isinstance(positions, int) else positions


def _questions(by_log: _ByLog) -> list[Archived]:
    ends = {log: _ends(each) for log, each in by_log.items()}
    return [Archived(log, last, first) for log, (first, last) in ends.items()]
