"""A journal may be behind the books, or belong to a cluster that is still running."""

import pytest

from kestrel.backup.journal import Contents, Journal, account_of, document_name
from kestrel.billing.books import View
from kestrel.billing.decisions import digest_of, lacking
from kestrel.errors import NotFound, Unavailable
from kestrel.storage.store import FileStore
from tests.s3 import S3


async def test_what_is_replaced_between_listing_and_reading_does_not_fail_a_restore(s3: S3):
    """Bug 1384."""
    journal, account = Journal(s3.url, "c"), account_of("acme")
    await journal.write_contents(0, Contents("acme", {}), 5)
    (listed,) = (await journal.books(0)).versions[account]
    await journal.write_contents(0, later := Contents("acme", {"rates": "d"}), 9)
    await journal.delete_contents(0, account, [5])
    assert await journal.read_latest(0, account, listed) == later
    with pytest.raises(NotFound):
        await journal.read_latest(0, account, 10)
    with pytest.raises(Unavailable, match="try again"):
        await journal.read_document(document_name("epochs/2", b"replaced"))


def test_a_journal_that_is_behind_the_books_has_not_diverged_from_them(tmp_path):
    store, books = FileStore(tmp_path), View("acme", 9, {"rates": b"first", "rates-1": b"second"}, [])
    assert lacking(store, books, {"rates": digest_of(b"first")}) == {}
    assert lacking(store, books, {"rates": digest_of(b"first"), "rates-1": digest_of(b"other")}) is None
