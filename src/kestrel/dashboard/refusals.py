"""`GET /v1/refusals`: what each gateway has turned away since it started, and its sample of rejections."""

import asyncio
from functools import partial

from msgspec import Struct

from kestrel import metrics
from kestrel.dashboard.gateways import Gateways
from kestrel.dashboard.token_names import TokenNames
from kestrel.errors import KestrelError
from kestrel.http.api import Api
from kestrel.http.messages import Request, Response, json_response
from kestrel.ingest.rejections import Lately, Rejections, Sample
from kestrel.net.rpc import Network
from kestrel.topics import topic

ASKED = 256
SAMPLES = 1000
"""In one answer, shared among the gateways."""
_WAIT_S = 1.0


@topic(0x82D9CE1E)
class AskRefusals(Struct, frozen=True):
    samples: int


class Refusals(Struct, frozen=True):
    node: str
    refused: dict[str, int]
    """Events, by cause."""
    shed: dict[str, int]
    """Whole requests, by cause."""
    rejected: dict[str, int]
    """Events, by kind of reason."""
    unconfirmed: int
    failed: dict[str, int]
    """Whole requests that sending again won't help, by status."""
    lately: Lately
    samples: list[Sample]


def install(api: Api, network: Network, gateways: Gateways, rejections: Rejections, tokens: TokenNames) -> None:
    network.handle(AskRefusals, partial(_own, network.name, rejections))
    api.route("GET", "/v1/refusals", partial(_gather, network, gateways, tokens))


async def _gather(network: Network, gateways: Gateways, tokens: TokenNames, request: Request) -> Response:
    async def ask(name: str) -> Refusals | None:
        try:
            return await network.call(name, AskRefusals(SAMPLES // min(len(names), ASKED)), Refusals, _WAIT_S)
        except KestrelError:
            return None

    names = sorted(member.name for member in await gateways.members())
    replies = await asyncio.gather(*map(ask, names[:ASKED]))
    unanswered = [name for name, reply in zip(names, replies, strict=False) if reply is None]
    answers = [*filter(None, replies)]
    named = await tokens.among({sample.token for answer in answers for sample in answer.samples if sample.token})
    return json_response({"gateways": len(names), "unanswered": unanswered, "answers": answers, "token_names": named})


async def _own(name: str, rejections: Rejections, request: AskRefusals) -> Refusals:
    counters = metrics.REFUSALS, metrics.SHED_REQUESTS, metrics.REJECTIONS, metrics.FAILED_REQUESTS
    refused, shed, rejected, failed = map(metrics.by_label, counters)
    unconfirmed, samples = metrics.by_label(metrics.EVENTS).get("unconfirmed", 0), rejections.samples(request.samples)
    return Refusals(name, refused, shed, rejected, unconfirmed, failed, rejections.lately(), samples)
