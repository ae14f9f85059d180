"""A restore stores the backup's settings before the cluster opens."""

from unittest.mock import AsyncMock

from kestrel.configure import leader
from kestrel.settings import Change


async def test_a_change_without_types_is_stored_too(monkeypatch):
    change, view, leaders = Change(1, 1000, 86_400_000, 0), AsyncMock(), AsyncMock()
    leaders.each.return_value = [leader.InForce(0, 0, change, 0, 0)]
    monkeypatch.setattr(leader.changes, "read", AsyncMock(return_value=(None, 7)))
    monkeypatch.setattr(leader.changes, "write", write := AsyncMock())
    await leader.restore_settings(view, None, leaders)
    write.assert_awaited_once_with(view, change, 7)
