"""`GET /v1/uncleaned-name`: whether a name with odd spaces or accents has counts or rates as it is written.

An ingest token may ask, so this says nothing of a name that an import would leave as it is, and lists no names.
"""

from __future__ import annotations

import numpy as np
from msgspec import Struct

from kestrel.archive.block import read_batches
from kestrel.archive.series import key_range, split_key
from kestrel.billing.advertisers import Advertisers, ListAdvertisers
from kestrel.billing.books import View
from kestrel.billing.leader import lane_of
from kestrel.billing.money import RATES_KEY
from kestrel.billing.tariff import read_tariff
from kestrel.errors import Invalid, KestrelError
from kestrel.http.messages import Request, Response, decode_json, json_response
from kestrel.http.tokens import check_name
from kestrel.names import clean_name, partition_of
from kestrel.serving import source
from kestrel.serving.files import read_files, with_new_snapshots
from kestrel.serving.host import Host
from kestrel.serving.windows import Query, provisional_minutes, visible_blocks
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef
from kestrel.topics import topic

CAMPAIGNS_IN_QUESTION = 8


@topic(0x0637C175)
class FindCampaigns(Struct, frozen=True):
    partition: int
    advertiser: str
    campaigns: list[str]


class Campaigns(Struct, frozen=True):
    known: list[str]


async def get(node: Host, request: Request) -> Response:
    advertiser = request.required("advertiser")
    number = partition_of(advertiser, node.view.settings.partitions)
    if "campaigns" not in request.query:
        _check_odd(advertiser)
        order = ListAdvertisers(number, only_rated=False)
        listed = await source.ask_leader(node, number, order, Advertisers, source.AUDIT_TIMEOUT_S)
        return json_response({"known": advertiser in listed.has_rates, "campaigns": []})
    try:
        campaigns = decode_json(request.query["campaigns"].encode(), list[str])
    except KestrelError:
        campaigns = []
    if not 0 < len(campaigns) <= CAMPAIGNS_IN_QUESTION:
        raise Invalid(f"campaigns must be a JSON array of 1 to {CAMPAIGNS_IN_QUESTION} names")
    for name in campaigns:
        _check_odd(check_name(name, "campaign"))
    search = FindCampaigns(number, check_name(advertiser, "advertiser"), campaigns)
    found = await source.ask_leader(node, number, search, Campaigns)
    return json_response({"known": bool(found.known), "campaigns": found.known})


def _check_odd(name: str) -> None:
    if clean_name(name) == name:
        raise Invalid("this name has no odd spaces or accents")


async def find(node: Host, request: FindCampaigns) -> Campaigns:
    async def attempt() -> set[str]:
        partition = await source.confirmed(node, request.partition)
        timeline, fold = partition.timeline, source.fold_of(partition)
        minutes = provisional_minutes(timeline, Query(advertiser, None, [0, END_OF_TIME]))
        live = {
            name
            for name in (request.campaigns if minutes else ())
            if fold.cells(advertiser, minutes.start, minutes.stop, name, named=False)
        }
        blocks, books = visible_blocks(timeline, timeline.floor, timeline.exact_until), View.of(timeline, advertiser)
        job = _stored, blocks, books, request.campaigns, timeline.time // MINUTE_MS
        async with node.workers.turn(lane := lane_of(partition, advertiser), advertiser):
            return live | await read_files(node, partition, lane, [*blocks, *books.volumes], *job)

    advertiser = request.advertiser
    return Campaigns(sorted(await with_new_snapshots(attempt)))


def _stored(store: FileStore, blocks: list[FileRef], books: View, campaigns: list[str], minute: int) -> set[str]:
    """Those that have exact counts, or a price of their own from this minute on. Runs in a worker."""
    keys, found = sorted({key_range(books.advertiser, name)[0] for name in campaigns}), set[str]()
    for block, path in zip(blocks, store.need(blocks), strict=True):
        for rows in read_batches(path, block, np.array([block.start, block.end]), key_range(books.advertiser), keys):
            found.update(split_key(key)[1] for key in rows.keys)
    if RATES_KEY in books.unfiled:
        tariff = read_tariff(store, books)
        for start in tariff.starts(minute):
            found.update(tariff.rates_at(start).campaigns.keys() & campaigns)
    return found
