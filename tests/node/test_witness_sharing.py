"""A billing run must not cost the metadata store one write for each invoice."""

import asyncio
from types import SimpleNamespace

import pytest

from kestrel.errors import Unavailable
from kestrel.log.entry import Entry
from kestrel.partition.witness import Witnessing


@pytest.mark.parametrize("is_up", [True, False])
async def test_invoices_that_wait_together_share_a_write_or_its_failure(is_up):
    written = []

    async def write(partition, witness, durable):
        await asyncio.sleep(0)
        written.append(witness.position)
        if not is_up:
            raise Unavailable("down")

    async def issue(position):
        witnessing.applied(Entry(position, 1, 0, False, b"invoice"))
        await witnessing.cover(position)
        assert max(written) >= position

    replica = SimpleNamespace(leader=object(), route=SimpleNamespace(partition=0, term=1, start=1))
    witnessing = Witnessing(replica, SimpleNamespace(witness=write))
    outcomes = await asyncio.gather(*map(issue, range(1, 21)), return_exceptions=True)
    assert written == [1, 20]
    assert {type(outcome) for outcome in outcomes} == {type(None) if is_up else Unavailable}
    is_up = True
    await issue(21)


async def test_a_leader_that_is_handing_over_leaves_the_witness_as_its_successor_read_it():
    written = []

    async def write(partition, witness, durable):
        written.append(witness.position)

    replica = SimpleNamespace(leader=SimpleNamespace(handing_over=True), route=SimpleNamespace(partition=0, term=1))
    witnessing = Witnessing(replica, SimpleNamespace(witness=write))
    witnessing.applied(Entry(7, 1, 0, True, b"events"))
    await witnessing.catch_up()
    assert not written
    replica.leader.handing_over = False
    await witnessing.catch_up()
    assert written == [7]
