"""The three paths at which 0.4.0's loaders ask how to spell, and which rows were imported before.

Once the upgrade is finished, those loaders must not go on as if they had an answer. 0.4.0's `consume` does so after
most errors, so each path gives the one that keeps both commands from sending the events in question.
"""

from functools import partial

from kestrel.audit import rawlog
from kestrel.errors import Conflict, Unavailable
from kestrel.http.api import Access
from kestrel.http.messages import Forbidden, Reply, Request, problem
from kestrel.previous import lookalikes, savedids, uncleaned
from kestrel.serving.host import Host

_GONE = "the cluster has been upgraded, and no longer answers loaders of Kestrel 0.4.0; upgrade this one"
_A_YEAR_S = 365 * 86_400


def install(node: Host) -> None:
    """Also installs `rawlog`, since 0.4.0 asks for marks with that module's message."""
    rawlog.install(node, lookalikes.read_page)
    node.network.handle(savedids.SearchIds, partial(savedids.search_ids, node), stoppable=True)
    node.network.handle(uncleaned.FindCampaigns, partial(uncleaned.find, node), stoppable=True)
    if node.api is not None:
        node.api.route("POST", "/v1/lookalikes", partial(_lookalikes, node), only_reads=True)
        node.api.route("POST", "/v1/saved-ids", partial(_saved_ids, node), only_reads=True)
        node.api.route("GET", "/v1/uncleaned-name", partial(_uncleaned_name, node), Access.INGEST)


async def _lookalikes(node: Host, request: Request) -> Reply:
    if node.view.level < 5:
        return await lookalikes.post(node, request)
    raise Conflict(_GONE)


async def _saved_ids(node: Host, request: Request) -> Reply:
    if node.view.level < 5:
        return await savedids.post(node, request)
    # Only `consume` asks for a prefix, and it pauses at a 503.
    # At a 403, `import` ends and `consume` rejects the events.
    raise Unavailable(_GONE) if (await savedids.question_in(request)).prefix else Forbidden(_GONE)


async def _uncleaned_name(node: Host, request: Request) -> Reply:
    if node.view.level < 5:
        return await uncleaned.get(node, request)
    # `consume` pauses at a 503. `import` ends at once if it is told to wait for longer than its --timeout.
    response = problem(Unavailable(_GONE))
    response.headers = {"Retry-After": str(_A_YEAR_S)}
    return response
