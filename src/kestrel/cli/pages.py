"""Fetches a long range of counts for many advertisers: in order, in pages, and several requests at a time."""

import asyncio
from collections import defaultdict, deque
from collections.abc import AsyncGenerator, Iterable, Iterator, Sequence
from itertools import combinations, pairwise
from typing import NamedTuple

from kestrel.client import AsyncClient, Counts
from kestrel.client.answers import Where
from kestrel.errors import Conflict, Invalid, NotFound
from kestrel.serving import calendar
from kestrel.serving.table import has_events
from kestrel.settings import MINUTE_MS
from kestrel.times import format_minute, parse_minute

IN_FLIGHT = 16
DAYS_IN_PAGE = {"hour": 7, "day": 90}
MINUTES_IN_PAGE = 360

_TOO_LARGE = "the answer would "
"""How every release begins its refusal of too many bytes or rows. Other bad requests have the same status."""

Survey = asyncio.Task[tuple[set[int], list[tuple[int, int]]]]


class _Halves(NamedTuple):
    """Of a page that no answer can hold."""

    advertiser: str
    edges: tuple[int, int, int]
    survey: Survey | None


Page = asyncio.Task[Counts | _Halves | None]


class Pages:
    """Each page is a snapshot of its own, so a replay's switch could fall between two of them, and partitions
    switch by themselves. So no two answers may show the range from both sides of a switch.

    New rules could also reach its open windows. So a range of several pages is surveyed before its first and after its
    last, and the epochs must be the same.

    If only minutes with events are wanted, the first survey is by hour, and spares the pages its empty hours.
    """

    def __init__(
        self,
        client: AsyncClient,
        start: int,
        end: int,
        campaign: str | None,
        step: str,
        zone: str,
        skip_empty: bool,
        view: str | None = None,
        where: Where | None = None,
    ) -> None:
        self._client, self._campaign, self._step, self._zone = client, campaign, step, zone
        self._start, self._end, self._view, self._where = start, end, view, where
        self._spans = list(pairwise([start, *_cuts(start, end, step, zone), end]))
        self._trim = skip_empty and step == "minute" and end - start <= MINUTES_IN_PAGE * 60
        self._fetching: deque[Page] = deque()
        self._epochs: defaultdict[int, set[int]] = defaultdict(set)
        """Those that the answers have shown, by their `replayed_through`."""
        self.extra = 0
        """How many more items `of` has yielded than planned, for pages that were too large."""

    @property
    def for_each_advertiser(self) -> int:
        """How many items `of` yields."""
        return 1 if len(self._spans) == 1 else len(self._spans) + 1

    async def of(self, advertisers: Iterable[str]) -> AsyncGenerator[Counts | None]:
        """Yields None for a request that brought no windows."""
        try:
            for page in self._in_order(advertisers):
                if isinstance(found := await page, _Halves):
                    before, _ = await (found.survey or self._survey(found.advertiser, "total"))
                    async for part in self._parts(found):
                        self.extra += 1
                        yield part
                    await self._require_epochs(found.advertiser, before)
                    yield None
                else:
                    yield found
        finally:
            for page in self._fetching:
                page.cancel()
            await asyncio.gather(*self._fetching, return_exceptions=True)

    def _in_order(self, advertisers: Iterable[str]) -> Iterator[Page]:
        for advertiser in advertisers:
            for page in self._start_pages(advertiser):
                self._fetching.append(page)
                if len(self._fetching) >= IN_FLIGHT:
                    yield self._fetching.popleft()
        while self._fetching:
            yield self._fetching.popleft()

    def _start_pages(self, advertiser: str) -> Iterator[Page]:
        if len(self._spans) == 1:
            yield asyncio.create_task(self._fetch(advertiser, self._start, self._end))
            return
        survey = asyncio.create_task(self._survey(advertiser, "hour" if self._trim else "total"))
        for start, end in self._spans:
            yield asyncio.create_task(self._page(advertiser, start, end, survey))
        own = list(self._fetching)[-len(self._spans) :]
        yield asyncio.create_task(self._check(advertiser, survey, own))

    async def _fetch(self, advertiser: str, start: int, end: int, survey: Survey | None = None) -> Counts | _Halves:
        try:
            return await self._counts(advertiser, start, end, self._step)
        except Invalid as error:
            if _TOO_LARGE not in str(error):
                raise
            if len(edges := calendar.edges(start, end, self._step, calendar.zone_named(self._zone))) <= 2:
                raise Invalid(
                    f"{advertiser}'s window from {format_minute(start)} is too large: {str(error).partition(';')[0]}; "
                    "use a shorter --step"
                ) from None
            return _Halves(advertiser, (start, edges[len(edges) // 2], end), survey)

    async def _parts(self, halves: _Halves) -> AsyncGenerator[Counts]:
        """One at a time, since each is among the largest answers."""
        for start, end in pairwise(halves.edges):
            if isinstance(found := await self._fetch(halves.advertiser, start, end), _Halves):
                async for part in self._parts(found):
                    yield part
            else:
                yield found

    async def _counts(self, advertiser: str, start: int, end: int, step: str, top: int | None = None) -> Counts:
        span = start * MINUTE_MS, end * MINUTE_MS
        answer = await self._client.counts(
            advertiser,
            *span,
            campaign=self._campaign,
            step=step,
            tz=self._zone,
            view=self._view,
            where=self._where,
            top=top,
        )
        if answer.get("known") is False:  # A mistyped name would be exported as exact zeros.
            raise NotFound(
                f"no advertiser named {advertiser!r} has rates or counts; give the name exactly as it was sent"
            )
        shown = self._epochs[answer.get("replayed_through", 0)]
        shown.update(epoch for window in answer["windows"] for epoch in window.get("epochs") or [window["epoch"]])
        for before, after in combinations(sorted(self._epochs), 2):
            oldest = min(self._epochs[before], default=after)
            if switched := [epoch for epoch in self._epochs[after] if max(before, oldest) < epoch <= after]:
                raise Conflict(
                    f"a replay was under way during the export, and epoch {max(switched)} had reached only some of its "
                    "counts; run it again once that replay is active"
                )
        return answer

    async def _survey(self, advertiser: str, step: str) -> tuple[set[int], list[tuple[int, int]]]:
        """The range's epochs, and the parts of it that need fetching."""
        no_names = 0 if self._view or self._campaign is None else None  # All the range's might fit no answer.
        answer = await self._counts(advertiser, self._start, self._end, step, no_names)
        wanted = [
            (parse_minute(window["start"]), parse_minute(window["end"]))
            for window in answer["windows"]
            if has_events(window) or window.get("incomplete") or answer["stale"] or step == "total"
        ]
        return {epoch for window in answer["windows"] for epoch in window["epochs"]}, wanted

    async def _page(self, advertiser: str, start: int, end: int, survey: Survey) -> Counts | _Halves | None:
        _, wanted = await survey
        parts = [(first, last) for first, last in wanted if first < end and last > start]
        if not parts:
            return None
        return await self._fetch(advertiser, max(start, parts[0][0]), min(end, parts[-1][1]), survey)

    async def _check(self, advertiser: str, survey: Survey, pages: Sequence[Page]) -> None:
        before, wanted = await survey
        await asyncio.wait(pages)
        if wanted:
            await self._require_epochs(advertiser, before)

    async def _require_epochs(self, advertiser: str, before: set[int]) -> None:
        if (await self._survey(advertiser, "total"))[0] != before:
            raise Conflict(f"a new epoch reached {advertiser} during the export; run it again")


def _cuts(start: int, end: int, step: str, zone: str) -> Sequence[int]:
    """Minutes that divide the range into requests of a moderate size, and cut no window."""
    if step == "minute":
        return range(start + MINUTES_IN_PAGE, end, MINUTES_IN_PAGE)
    if days := DAYS_IN_PAGE.get(step):
        return calendar.edges(start, end, "day", calendar.zone_named(zone))[days:-1:days]
    return ()
