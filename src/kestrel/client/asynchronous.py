"""The asyncio client, which holds all the logic. The blocking one drives it from a thread."""

import os
from collections.abc import AsyncGenerator, Callable, Iterable, Sequence
from contextlib import aclosing
from dataclasses import replace
from typing import Any, Self, Unpack, cast

import msgspec

from kestrel.client.access import Access
from kestrel.client.answers import (
    BreakdownOptions,
    Changes,
    Counts,
    CountsOptions,
    Period,
    Rates,
    Time,
    time_text,
    where_texts,
)
from kestrel.client.backoff import Backoff
from kestrel.client.delivery import Delivery, Event, Parcel, encode_event, refuse_bytes
from kestrel.client.errors import Undelivered, error_for
from kestrel.client.reader import AsyncNetworkReader, AsyncReader
from kestrel.client.receipts import Receipts, is_saved
from kestrel.client.sender import AsyncSender, SenderOptions
from kestrel.client.transport import ANSWER_S, Query, Reply, Request, Transport, segment
from kestrel.errors import Outdated, Overloaded, Unavailable
from kestrel.hints import ASK_VERSION

TIMEOUT_S = 30.0
EVENTS_IN_REQUEST = 10_000
LOG_SILENCE_S = 120.0
INVOICE_SILENCE_S = 300.0


class AsyncClient:
    """`gateways` is an `Access`, or addresses to go with `token`. A call is retried for `timeout` seconds."""

    def __init__(
        self,
        gateways: Access | str | Sequence[str],
        token: str = "",
        *,
        ca_file: str | os.PathLike[str] | None = None,
        timeout: float = TIMEOUT_S,
    ) -> None:
        self.transport = Transport(gateways if isinstance(gateways, Access) else Access.of(gateways, token, ca_file))
        self.timeout = timeout
        self._senders: list[AsyncSender] = []

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Closes the senders that are still open, then the connections. One `Undelivered` holds all their events."""
        failures: list[Exception] = []
        try:
            if self._senders:
                await self._senders.pop().close()
        except Exception as error:
            failures.append(error)
        finally:
            try:
                await (self.close() if self._senders else self.transport.close())
            except Exception as error:
                failures.append(error)
            if events := [event for each in failures if isinstance(each, Undelivered) for event in each.events]:
                reason = failures[0].__cause__ or failures[0]
                raise Undelivered(f"{len(events):,} events were not delivered: {reason}", events) from reason
        if failures:
            raise failures[0]

    def sender(self, **options: Unpack[SenderOptions]) -> AsyncSender:
        """Starts a background sender on the running loop."""
        sender = AsyncSender(self.transport, self.timeout, **options)
        self._senders = [*(other for other in self._senders if not other.closed), sender]
        return sender

    async def send(self, events: Iterable[Event]) -> Delivery:
        """Returns once every event is saved, pending or rejected. Raises Undelivered, with the rest, on a timeout."""
        encoded = [encode_event(event) for event in events]
        delivery = Delivery()
        for start in range(0, len(encoded), EVENTS_IN_REQUEST):
            end = min(start + EVENTS_IN_REQUEST, len(encoded))
            parcel = Parcel.of(encoded[start:end])
            parcel.indexes, parcel.delivery = range(start, end), delivery
            try:
                await parcel.deliver(self.transport, self.timeout)
            except Undelivered as error:
                error.events += [rejection.event for rejection in delivery.rejected] + encoded[end:]
                raise
        return delivery

    async def is_saved(self, receipt: str) -> bool:
        return await is_saved(self.transport, receipt, self.timeout)

    async def wait_saved(self, delivery: Delivery, timeout: float = 300.0) -> None:
        """Waits until the delivery's pending events are counted."""
        receipts = Receipts(self.transport, timeout)
        receipts.add(delivery.receipts)
        await receipts.settle()

    async def counts(self, advertiser: str, start: Time, end: Time, **options: Unpack[CountsOptions]) -> Counts:
        """An answer at least as new as any that anyone has had."""
        return await self.reader(advertiser).counts(start, end, **options)

    def reader(self, advertiser: str, cursor: int | None = None) -> AsyncReader:
        return AsyncReader(self.transport, self.timeout, advertiser, cursor)

    async def network_counts(self, start: Time, end: Time, **options: Unpack[CountsOptions]) -> Counts:
        """`counts` of all advertisers together. Its windows have `advertisers` and `other`."""
        return await self.network_reader().counts(start, end, **options)

    def network_reader(self, cursor: str | int | None = None) -> AsyncNetworkReader:
        return AsyncNetworkReader(self.transport, self.timeout, cursor)

    async def changes(self, after: str | None = None, start: Time = 0, step: str | None = None) -> Changes:
        """One answer of the feed of exact windows: what follows the cursor `after`, or else begins at `start`."""
        *windows, last = (await self.undecoded_changes(after, start, step)).json_lines()
        return cast(Changes, {"windows": windows, "unavailable": [], **last})

    async def undecoded_changes(self, after: str | None = None, start: Time = 0, step: str | None = None) -> Reply:
        query = {"after": after, "from": None if after else time_text(start), "step": step}
        return await self.transport.call(Request("GET", "/v1/changes", query, silence=LOG_SILENCE_S), self.timeout)

    async def log(self, advertiser: str, start: Time, end: Time) -> AsyncGenerator[dict[str, Any]]:
        """The raw records, in log order. If the connection breaks, it raises rather than ending early."""
        query = {"advertiser": advertiser, "from": time_text(start), "to": time_text(end)}
        request = Request("GET", "/v1/log", query, silence=LOG_SILENCE_S)
        async with aclosing(self.transport.lines(request, self.timeout)) as lines:
            async for line in lines:
                yield msgspec.json.decode(line)

    async def breakdown(
        self, by: Sequence[str], start: Time, end: Time, **options: Unpack[BreakdownOptions]
    ) -> dict[str, Any]:
        """Counts by some fields, most events first. It waits for as long as the cluster is reading."""
        query = {"by": by if isinstance(by, str) else ",".join(by), "from": time_text(start), "to": time_text(end)}
        only: dict[str, Any] = {name: value for name, value in options.items() if name != "on_progress"}
        only["where"] = where_texts(options.get("where"))
        request = Request("GET", "/v1/breakdown", {**query, **only, "progress": "true"})
        backoff = Backoff(self.timeout)
        while True:
            try:
                return await self._follow_breakdown(request, options.get("on_progress"))
            except (Unavailable, Overloaded) as error:
                if not await self.transport.pause(error, backoff):
                    raise

    async def _follow_breakdown(self, request: Request, show: Callable[[int, int, int], None] | None) -> dict[str, Any]:
        async with aclosing(self.transport.lines(request)) as lines:
            async for line in lines:
                match message := msgspec.json.decode(line):
                    case {"problem": problem}:
                        raise error_for(problem["status"], msgspec.json.encode(problem), "the gateway")
                    case {"progress": progress}:
                        if show:
                            show(progress["pass"], progress["done"], progress["total"])
                    case _:
                        return dict(message)
        raise Unavailable("the gateway ended the breakdown without an answer; try again")

    async def set_rates(self, advertiser: str, rates: Rates, start: Time | None = None) -> None:
        """Rates apply from `start`. Without it the first apply to all traffic, and later ones from the next minute."""
        body = {**rates, **({} if start is None else {"from": time_text(start)})}
        await self.call("PUT", f"/v1/advertisers/{segment(advertiser)}/rates", body)

    async def rate_history(self, advertiser: str) -> dict[str, Any]:
        return dict(await self.call("GET", f"/v1/advertisers/{segment(advertiser)}/rates/history"))

    async def invoice(
        self, advertiser: str, period: Period, *, dry_run: bool = False, accept_missing: bool = False
    ) -> dict[str, Any]:
        """Issues the period's invoice, or gives the one that it has. With `dry_run` nothing is issued."""
        body: dict[str, object] = {"advertiser": advertiser, "dry_run": dry_run}
        if accept_missing:
            body["accept_missing"] = True
        if isinstance(period, str):
            body["month"] = period
        else:
            body["from"], body["to"] = map(time_text, period)
        return dict(await self.call("POST", "/v1/invoices", body, silence=INVOICE_SILENCE_S))

    async def call(
        self,
        method: str,
        path: str,
        body: object = None,
        *,
        query: Query | None = None,
        repeatable: bool = True,
        silence: float = ANSWER_S,
        version: int | None = None,
    ) -> Any:
        """Any endpoint, with JSON in and out. A gateway that takes longer than `silence` to answer is given up.

        With `version`, a write raises `Outdated` if what it changes is at another. Without, it asks for the current
        one first, so that a copy which was given up can't take effect after a later write. If an answer is lost, and
        another write has come since, it raises `Conflict` unless what it asked for holds.
        """
        refuse_bytes(body)
        encoded = None if body is None else msgspec.json.encode(body)
        asks = version is None and method not in ("GET", "HEAD")
        request = Request(method, path, query, encoded, silence=silence, version=ASK_VERSION if asks else version)
        backoff = Backoff(self.timeout)
        while True:
            try:
                return (await self.transport.call(request, self.timeout, repeatable)).json()
            except Outdated as error:
                if not asks:
                    raise
                if request.version != ASK_VERSION and not await self.transport.pause(error, backoff):
                    raise Unavailable(f"other requests keep changing {path}; try again") from error
                # After a pause that version may be old again.
                request = replace(request, version=error.version if request.version == ASK_VERSION else ASK_VERSION)
