"""A zone applies to all time, so a new one is not taken with a date."""

import pytest

from kestrel.cli.ratesfile import Edit
from kestrel.cli.ratesplan import make_plan
from kestrel.errors import Invalid


def plan(start, stored_zone, **flags):
    return make_plan([Edit("acme", start, {}, False, "the rates", {"tz": "Asia/Tokyo", **flags})], stored_zone)


@pytest.mark.parametrize("flags", [{}, {"cpc": "1"}])
def test_a_new_zone_with_a_date_is_refused(flags):
    with pytest.raises(Invalid, match="a zone has no date: Asia/Tokyo would replace UTC"):
        plan("2027-02-01", "UTC", **flags)
    assert plan(None, "UTC", **flags).tz == "Asia/Tokyo"


@pytest.mark.parametrize("stored_zone", [None, "Asia/Tokyo"])
def test_first_rates_and_the_same_zone_may_have_a_date(stored_zone):
    (edit,) = plan("2027-02-01", stored_zone, currency="USD", cpc="1").edits
    assert edit.start == "2027-01-31T15:00:00Z"
