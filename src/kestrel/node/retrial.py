"""A plugin that judged events when they were logged may fail on them later, on one machine or on all.

So a node has a worker's child try it again before it builds a fold. If the plugin fails, others get the lead.
Only if that does not help does the log let events pass it, which holds their invoices.
"""

from __future__ import annotations

from typing import TYPE_CHECKING

from kestrel.counting.epoch import PLUGIN, without_reports
from kestrel.counting.failures import DefinitionFailed
from kestrel.errors import Unavailable
from kestrel.fastpath.state import calls_plugins
from kestrel.slowpath import untried
from kestrel.storage.missing import Fetching
from kestrel.storage.store import Unfetchable
from kestrel.troubles import RETRY_S

if TYPE_CHECKING:
    from kestrel.node.node import Node
    from kestrel.partition.shard import Shard


DUTY = "trying plugins again"
STUCK_S, AGAIN_S = 30.0, 300.0
"""A closing may be late for other reasons, and a trial takes as long as the plugins' share of its step."""


async def passes(node: Node, partition: Shard) -> bool:
    """Whether this process may now open the plugins and call them. One that has come to crash would end it."""
    state, through = partition.state, partition.state.position
    if state.retried is not None and not state.needs_retrial:
        return True
    if not await _try_again(node, partition):
        return False
    state.pass_retrial(through)
    return state.able


async def watch_closings(node: Node, partition: Shard) -> bool:
    """A leader's duty. A plugin that has come to crash or hang would stop every step, even once it is lifted."""
    timeline = partition.timeline
    if not (timeline.closings and calls_plugins(timeline)):
        return False
    exact_until, pause_s = timeline.exact_until, STUCK_S
    while True:
        await partition.rest(pause_s, lambda: timeline.exact_until > exact_until)
        if timeline.exact_until > exact_until:
            return False
        pause_s = AGAIN_S if await _try_again(node, partition) else RETRY_S


async def _try_again(node: Node, partition: Shard) -> bool:
    """Whether the plugins survive the events of all windows that are not exact. In the end it suspends them."""
    timeline = partition.timeline
    if not (scopes := untried.counted_live(timeline)):
        return True
    basis = timeline.switched, timeline.counting_basis()
    job = scopes, timeline.own_archives(timeline.exact_until), partition.tail(timeline.archived)
    try:
        failing = await node.workers.run("recount", untried.retry_plugins, *job)
    except (Fetching, Unfetchable):
        raise
    except Unavailable as error:
        partition.avoid_leading(f"this node could not try its plugins: {error}", untried.PATIENCE_S)
        raise
    if basis != (timeline.switched, timeline.counting_basis()):
        return False
    if failing and untried.fails_everywhere(partition, failing[0][1]):
        untried.append_unserved(partition, untried.exempting(timeline, untried.suspending(timeline, failing)))
    return not failing


async def answer_failure(node: Node, partition: Shard, error: DefinitionFailed) -> None:
    """A plugin has raised while a fold was built."""
    timeline = partition.timeline
    if not untried.may_exempt(partition, found := untried.at_fault(timeline, error)):
        return
    record = untried.exempting(timeline, found)
    with partition.trouble.attempt("warming"):
        if await _may_mend_by_restart(node, partition, error):
            node.fail(Unavailable(f"this process has to start again, since a new one does not fail so: {error}"))
        else:
            untried.append_unserved(partition, record)


async def _may_mend_by_restart(node: Node, partition: Shard, error: DefinitionFailed) -> bool:
    """As when this process has used up its descriptors. Each replica tries that once, before the first exemption."""
    timeline, positions = partition.timeline, [position for position, _, _ in error.records]
    scopes = untried.counted_live(timeline)
    has_exempted = any(each.rule == error.rule for _, _, epoch in scopes for each in without_reports(epoch.exempt))
    if error.rule.startswith(PLUGIN) or has_exempted or max(positions) <= partition.opened_at:
        return False
    job = scopes, timeline.own_archives(timeline.exact_until), partition.tail(timeline.archived), positions
    return await node.workers.run("recount", untried.judges_now, *job)
