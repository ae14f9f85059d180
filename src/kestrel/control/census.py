"""Whether the cluster can lose a machine now, by evidence that is all gathered after the question."""

import asyncio
from collections.abc import Iterable
from itertools import permutations

from kestrel.cluster.checked_store import PROBE
from kestrel.cluster.journal_lag import AskJournalLag
from kestrel.cluster.leaders import Leaders
from kestrel.cluster.reports import Shortfall
from kestrel.cluster.unreached import Knock
from kestrel.cluster.view import ClusterView
from kestrel.control import advice
from kestrel.control.messages import AskCheckIn, CheckIn, TryStore
from kestrel.errors import KestrelError
from kestrel.files.rereading import RereadLog
from kestrel.files.shortfall import TakeCensus
from kestrel.log.route import Route
from kestrel.meta import codec
from kestrel.net.rpc import Network
from kestrel.partition.saving import ANSWER_S, AskCanSave

_ASK_S = 2.0
_WRITE_S = 5.0
_COUNT_S = 10.0


async def find_obstacles(view: ClusterView, network: Network, leaders: Leaders, waited_s: float | None) -> list[str]:
    """Reading every file can take hours, so the question may have been asked `waited_s` ago."""
    routes = view.open_routes()
    if len(routes) < view.settings.partitions:
        return ["the cluster is forming"]
    # Files are counted only if the rest is well, since that makes every holder look at its disk.
    obstacles = await _of_store(view) or await _of_replicas(network, routes.values())
    obstacles = obstacles or await _of_links(network, routes.values())
    obstacles = obstacles or await _of_links_to_store(network, routes.values())
    obstacles = obstacles or await _of_saving(network, routes.values())
    obstacles = obstacles or [
        *filter(None, await asyncio.gather(*(_of_logs(network, route, waited_s) for route in routes.values())))
    ]
    if not obstacles:
        counted = await asyncio.gather(*(_of_files(leaders, number, waited_s) for number in sorted(view.home_routes())))
        obstacles = [obstacle for found in counted for obstacle in found]
    if not obstacles and view.level >= 8:
        lags = await asyncio.gather(*(_of_journal(leaders, number, waited_s) for number in sorted(view.home_routes())))
        obstacles = [obstacle for found in lags for obstacle in found]
    return obstacles or [
        f"{advice.name_of(number)} has just changed its leader or replicas"
        for number in sorted(routes | view.open_routes())
        if routes.get(number) != view.routes.get(number)
    ]


async def _of_store(view: ClusterView) -> list[str]:
    try:
        await view.meta.check()
        await view.meta.commit({}, {PROBE: codec.wrap(view.me.name.encode())})
        quorum = await view.meta.check_quorum()
    except KestrelError as error:
        return [f"metadata store: {error}"]
    if quorum.failures and not quorum.survives_a_loss:
        return [f"metadata store: {advice.about_quorum(quorum).what}"]
    return []


async def _of_replicas(network: Network, routes: Iterable[Route]) -> list[str]:
    async def ask(name: str, voters: list[Route]) -> list[str]:
        try:
            answer = await network.call(name, AskCheckIn(), CheckIn, _ASK_S)
        except KestrelError as error:
            return [f"node {name} does not answer: {error}"]
        if answer.leaving:
            return [f"node {name} is stopping"]
        terms = {report.partition: report.term for report in answer.report.partitions if report.caught_up}
        return [
            f"{advice.name_of(route.partition)}: {name} is not in step"
            for route in voters
            if terms.get(route.partition) != route.term
        ] + [
            f"partition {report.partition}: some windows have no counts yet; see `kestrel status`"
            for report in answer.report.partitions
            if report.uncounted
        ]

    voters: dict[str, list[Route]] = {}
    for route in routes:
        for name in route.nodes:
            voters.setdefault(name, []).append(route)
    return [obstacle for found in await asyncio.gather(*(ask(*pair) for pair in voters.items())) for obstacle in found]


async def _of_links(network: Network, routes: Iterable[Route]) -> list[str]:
    """Followers use the link between them only to take over, so nothing else shows that it is cut."""

    async def ask(name: str, other: str, log: int) -> str:
        try:
            await network.call(name, Knock(log, other, afresh=True), bool, 3 * _ASK_S)
        except KestrelError as error:
            return f"node {name} can't reach {other}: {error}"
        return ""

    links = {pair: route.partition for route in routes for pair in permutations(route.nodes, 2)}
    return list(filter(None, await asyncio.gather(*(ask(*pair, log) for pair, log in sorted(links.items())))))


async def _of_links_to_store(network: Network, routes: Iterable[Route]) -> list[str]:
    """A replica needs its own link to take over."""

    async def ask(name: str) -> str:
        try:
            problem = await network.call(name, TryStore(), str, _WRITE_S)
        except KestrelError as error:
            problem = str(error)
        return problem and f"node {name} can't write to the metadata store: {problem}"

    names = sorted({name for route in routes for name in route.nodes})
    return list(filter(None, await asyncio.gather(*map(ask, names))))


async def _of_saving(network: Network, routes: Iterable[Route]) -> list[str]:
    async def ask(name: str) -> str:
        try:
            return await network.call(name, AskCanSave(), str, ANSWER_S)
        except KestrelError as error:
            return f"node {name} does not answer: {error}"

    names = sorted({name for route in routes for name in route.nodes})
    return list(filter(None, await asyncio.gather(*map(ask, names))))


async def _of_logs(network: Network, route: Route, waited_s: float | None) -> str:
    """One replica after another, since one that finds damage drops out until it has fetched the log again."""
    for name in route.nodes:
        try:
            if await network.call(name, RereadLog(route.partition, waited_s), int, _COUNT_S):
                return f"{advice.name_of(route.partition)}: {name} is still reading its log"
        except KestrelError as error:
            return f"{advice.name_of(route.partition)}: {name} can't vouch for its log: {error}"
    return ""


async def _of_files(leaders: Leaders, partition: int, waited_s: float | None) -> list[str]:
    try:
        shortfall = await leaders.call(partition, TakeCensus(partition, waited_s), Shortfall, _COUNT_S)
    except KestrelError as error:
        return [str(error)]
    return [f"{problem.subject}: {problem.what}" for problem in advice.about_copies(partition, shortfall)]


async def _of_journal(leaders: Leaders, partition: int, waited_s: float | None) -> list[str]:
    try:
        lags = await leaders.call(partition, AskJournalLag(partition, waited_s or 0.0), list[str], _COUNT_S)
    except KestrelError as error:
        return [str(error)]
    return [f"{advice.name_of(partition)}: {lag}" for lag in lags]
