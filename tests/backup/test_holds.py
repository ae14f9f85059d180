"""Bug 1700: an invoice slipped out while its partition finished reading its journal."""

import pytest

from kestrel.cluster import holds
from kestrel.errors import Conflict, Unavailable

LOST_UNTIL = 77


class Store:
    """A view whose partition reads its journal just before the given read of an invoice's check."""

    def __init__(self, reads_before):
        self.documents, self._stored, self._reads_left = {}, {}, reads_before

    async def read(self, key):
        self._reads_left -= 1
        if self._reads_left == -1:
            await holds.place(self, 0, "journal", "books came back")
            await holds.note_journal_read(self, 0, LOST_UNTIL)
        return self._stored.get(key), 0

    async def write(self, key, value, _):
        self._stored[key] = value
        return True


@pytest.mark.parametrize(("reads_before", "error"), [(0, Conflict), (1, Unavailable)])
async def test_no_invoice_passes_whenever_the_journal_is_read(reads_before, error, monkeypatch):
    monkeypatch.setattr(holds.restore, "is_unconfirmed", lambda _: False)
    with pytest.raises(error):
        await holds.require_none(Store(reads_before), 0, LOST_UNTIL)
