"""Bug 2202. A metadata store that has lost an order must not give its number to other rules."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from kestrel.epochs import numbering
from kestrel.errors import Unavailable


def gateway(answers, stored):
    view = SimpleNamespace(settings=SimpleNamespace(partitions=3), level=8, read=AsyncMock(return_value=(stored, 0)))
    return SimpleNamespace(view=view, leaders=SimpleNamespace(call=AsyncMock(side_effect=answers)))


async def test_a_number_that_only_a_leader_knows_is_refused():
    with pytest.raises(Unavailable, match=r"lacks epoch 2.*--recover-metadata"):
        await numbering.require_unused(gateway([Unavailable("down"), True, False], None), 2)


@pytest.mark.parametrize(("answers", "stored"), [([False, Unavailable("down"), False], None), ([True] * 3, b"{}")])
async def test_neither_a_silent_leader_nor_a_quicker_request_is_taken_for_a_loss(answers, stored):
    await numbering.require_unused(node := gateway(answers, stored), 2)
    assert node.leaders.call.await_count == 3


async def test_a_leader_knows_a_number_from_its_log_alone():
    log = SimpleNamespace(timeline=SimpleNamespace(last_epoch=2))
    node = SimpleNamespace(partitions={0: log}, view=SimpleNamespace(documents={}))
    assert [await numbering._is_taken(node, numbering.AskIsTaken(number)) for number in (2, 3)] == [True, False]
