"""`POST /v1/lost-files/accept`: an operator gives up a file of which no copy is left."""

import re
from collections.abc import Callable
from functools import partial
from typing import Any

from msgspec import Struct

from kestrel.cluster.leaders import Leaders
from kestrel.errors import Conflict, NotFound
from kestrel.http.api import Api
from kestrel.http.messages import Request, Response, json_response
from kestrel.net.rpc import Network
from kestrel.slowpath.lost_files import Fetch, Led, accept_loss, advise
from kestrel.timeline.absences import Absence
from kestrel.times import format_minute
from kestrel.topics import topic

TIMEOUT_S = 90.0


class LostFile(Struct, frozen=True, forbid_unknown_fields=True):
    file: str


@topic(0x96B67482)
class GiveUp(Struct, frozen=True):
    partition: int
    file: str


@topic(0x03150EF0)
class AskAbsent(Struct, frozen=True):
    partition: int
    start: int


async def require_archives(leaders: Leaders, start: int) -> None:
    """An activated replay can't be cancelled, so every partition must say that it can finish."""
    for cause in filter(None, await leaders.each(partial(AskAbsent, start=start), str)):
        raise Conflict(f"the replay could not finish: {cause}. Or begin the replay after those minutes")


def install(
    network: Network, api: Api | None, leaders: Leaders, partitions: int, leading: Callable[[int], Led], fetch: Fetch
) -> None:
    async def give_up(request: GiveUp) -> Absence:
        absence = await accept_loss(fetch, partition := leading(request.partition), request.file)
        now = partition.timeline.exact_until
        return absence if absence.end else Absence(absence.file, now, now)

    async def first_absent(request: AskAbsent) -> str:
        timeline = leading(request.partition).timeline
        for each in timeline.absent.values():
            if each.file.kind == "archive" and not each.accepted and each.file.end > request.start:
                return f"{each}; {advise(timeline, each)}"
        return ""

    async def post(request: Request) -> Response:
        name = request.json(LostFile).file
        if not (match := re.match(r"([0-9]{1,9})/", name)) or int(match[1]) >= partitions:
            raise NotFound(f"{name[:200]!r} is no stored file; give its name as `kestrel status` does: PARTITION/FILE")
        absence = await leaders.call(int(match[1]), GiveUp(int(match[1]), name), Absence, TIMEOUT_S)
        minutes: dict[str, Any] = {"from": format_minute(absence.start), "to": format_minute(absence.end)}
        kept = absence.settled or absence.start == absence.end or not absence.accepted  # The last is a staged block.
        return json_response({"file": name, **minutes, "counts_kept": kept})

    network.handle(GiveUp, give_up)
    network.handle(AskAbsent, first_absent)
    if api is not None:
        api.route("POST", "/v1/lost-files/accept", post)
