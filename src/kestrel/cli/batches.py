"""Does one thing for each of many advertisers, and collects the failures."""

from collections.abc import Awaitable, Callable, Collection
from typing import TypeVar

from kestrel.cli.output import note
from kestrel.cli.progress import Progress
from kestrel.client import AsyncClient, Denied
from kestrel.client.tasks import task_group
from kestrel.client.transport import Request
from kestrel.errors import Invalid, KestrelError, Unreachable
from kestrel.words import plural

T = TypeVar("T")

CONCURRENCY = 32
_LISTED = 20
_LIST_S = 35.0
"""A little longer than a gateway looks for the leaders."""


async def list_advertisers(client: AsyncClient, only_rated: bool = False) -> dict[str, bool]:
    """Says of each whether it has rates."""
    request = Request("GET", "/v1/advertisers", {"rates": "true" if only_rated else None}, silence=_LIST_S)
    listing = (await client.transport.call(request, client.timeout + _LIST_S)).json()
    return {each["advertiser"]: each["rates"] for each in listing["advertisers"]}


async def for_each(
    label: str, advertisers: Collection[str], act: Callable[[str], Awaitable[T]], concurrency: int = CONCURRENCY
) -> tuple[dict[str, T], list[dict[str, str]]]:
    """The results and the failures, in the order of the names."""
    queue = iter(advertisers)
    results: dict[str, T] = {}
    failures: dict[str, str] = {}

    async def work(progress: Progress) -> None:
        for advertiser in queue:
            try:
                results[advertiser] = await act(advertiser)
            except (Denied, Invalid, Unreachable):
                raise  # The command or its input is at fault, and no advertiser.
            except KestrelError as error:
                failures[advertiser] = str(error)
            tally = f"{len(results):,} done, {len(failures):,} failed"
            progress.show(len(results) + len(failures), len(advertisers), tally)

    with Progress(label) as progress:
        async with task_group() as tasks:
            for _ in range(concurrency):
                tasks.create_task(work(progress))
    failed = [{"advertiser": name, "reason": failures[name]} for name in sorted(failures)]
    return {name: results[name] for name in sorted(results)}, failed


def note_failures(failed: list[dict[str, str]], advice: str) -> None:
    for each in failed[:_LISTED]:
        note(f"{each['advertiser']}: {each['reason']}")
    if failed:
        note(f"{plural(len(failed), 'advertiser')} failed (--json lists all). {advice}")
