"""Credit notes: amounts that the next invoice in their currency subtracts. It runs in a worker."""

import re
from collections.abc import Iterable
from decimal import Decimal
from typing import Annotated

from msgspec import Meta, Struct

from kestrel.billing.books import CREDIT, Credit, Invoice, View
from kestrel.billing.money import RATES_KEY, in_minor_units, rounded
from kestrel.billing.stored import decode
from kestrel.billing.tariff import next_minute, read_tariff
from kestrel.errors import Conflict, Invalid
from kestrel.http.tokens import Author, check_name
from kestrel.storage.store import FileStore

NOTICE_CHARACTERS = 1000
_AMOUNT = re.compile(r"-?\d{1,15}(\.\d{1,12})?", re.ASCII)


class NewCredit(Struct, frozen=True, forbid_unknown_fields=True):
    """A negative amount is a charge."""

    id: str
    amount: str
    notice: Annotated[str, Meta(max_length=NOTICE_CHARACTERS)] = ""

    def check(self) -> None:
        check_name(self.id, "the credit's id")
        if not _AMOUNT.fullmatch(self.amount) or not Decimal(self.amount):
            raise Invalid(
                f'the amount is {self.amount[:64]!r}; write it like "35.00", or "-35.00" for a charge: '
                "not zero, and with at most 15 digits before the point"
            )


def note_credit(store: FileStore, books: View, new: NewCredit, by: Author | None, now: int) -> tuple[Credit, bool]:
    """The credit, and whether the books lack it."""
    if RATES_KEY not in books.unfiled:
        raise Conflict(
            f"advertiser {books.advertiser} has no rates, so a credit would have no currency; set them first"
        )
    if (value := books.get(store, CREDIT + new.id)) is not None:
        if (Decimal((old := decode(value, Credit)).amount), old.notice) != (Decimal(new.amount), new.notice):
            raise Conflict(
                f"credit {new.id!r} exists, for {old.amount} {old.currency} and with the notice {old.notice[:64]!r}. "
                "A credit never changes; to take it back, post its negative under another id"
            )
        return old, False
    tariff = read_tariff(store, books)
    present = tariff.at(next_minute(tariff, now))
    amount = rounded(in_minor_units(new.amount, "the amount", present.rates.currency, present.digits), present.digits)
    return Credit(new.id, f"{amount:f}", present.rates.currency, new.notice, now, by), True


def read_credits(store: FileStore, books: View) -> list[Credit]:
    """In the order of their posting."""
    found = (decode(value, Credit) for value in books.entries(store, CREDIT).values())
    return sorted(found, key=lambda credit: (credit.posted_at, credit.id))


def waiting(posted: Iterable[Credit], issued: Iterable[Invoice]) -> list[Credit]:
    listed = {credit.id for invoice in issued for credit in invoice.credits}
    return [credit for credit in posted if credit.id not in listed]
