"""Asks the cluster which of its events have the marks of an import's rows."""

from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from kestrel.audit.marks import MARK, Mark, Marks
from kestrel.client.asynchronous import LOG_SILENCE_S
from kestrel.client.tasks import task_group
from kestrel.client.transport import Request, Transport
from kestrel.errors import Expired, Invalid
from kestrel.loading.rows import Integers
from kestrel.settings import END_OF_TIME, MINUTE_MS

ROWS_IN_QUESTION = 120_000
QUESTIONS_AT_ONCE = 4


class Group(NamedTuple):
    advertiser: str
    rows: Integers
    """In the order of their minutes."""

    def sample(self) -> "Group":
        """As many as fit in a question, from the first to the last."""
        places = np.linspace(0, len(self.rows) - 1, min(len(self.rows), ROWS_IN_QUESTION))
        return Group(self.advertiser, self.rows[places.round().astype(np.int64)])


class _Answer(msgspec.Struct):
    marks: bytes


class Questions:
    def __init__(self, transport: Transport, patience: float, marks: Marks, minute: Integers) -> None:
        self._transport, self._patience, self._marks, self._minute = transport, patience, marks, minute

    async def ask(self, groups: Iterable[Group], kinds: Sequence[Mark], reach: int) -> Marks:
        """The events with one of these marks, within `reach` minutes of the rows. Marks that no row has are zero."""
        requests, answers = self._requests(groups, kinds, reach), [self._marks[:0]]

        async def keep_asking() -> None:
            for request in requests:
                try:
                    reply = await self._transport.call(request, self._patience)
                except Expired as error:
                    raise Invalid(
                        f"can't tell which rows were imported before, since {error}; "
                        "if none has moved or changed since, pass --lookalikes send"
                    ) from error
                for each in msgspec.json.Decoder(_Answer).decode_lines(reply.body):
                    answers.append(np.frombuffer(each.marks, MARK).reshape(-1, len(Mark)))

        async with task_group() as tasks:
            for _ in range(QUESTIONS_AT_ONCE):
                tasks.create_task(keep_asking())
        return np.concatenate(answers)

    def _requests(self, groups: Iterable[Group], kinds: Sequence[Mark], reach: int) -> Iterator[Request]:
        for name, group in groups:
            for first in range(0, len(group), ROWS_IN_QUESTION):
                rows = group[first : first + ROWS_IN_QUESTION]
                start, end = int(self._minute[rows[0]]) - reach, int(self._minute[rows[-1]]) + 1 + reach
                span = {"from": max(0, start) * MINUTE_MS, "to": min(END_OF_TIME, end) * MINUTE_MS}
                body = msgspec.json.encode({"advertiser": name, **span, "marks": self._marks[rows][:, kinds].tobytes()})
                yield Request("POST", "/v1/lookalikes", body=body, silence=LOG_SILENCE_S)
