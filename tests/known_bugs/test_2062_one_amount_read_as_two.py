"""Bug 2062: in a table of rates, an unquoted `12,500` in a row that lacks its last cell is read as two amounts."""

import contextlib

from kestrel.errors import Invalid
from tests.cli.test_rates import read
from tests.known_bugs.expecting import known_bug, require


@known_bug("nothing tells it from a daily budget of 12 and a total one of 500")
def test_it_is_refused_or_read_as_one_amount(tmp_path):
    header = "advertiser,currency,cpc,daily_budget,total_budget"
    (quoted,) = read(str(tmp_path / "a.csv"), f'{header}\na,USD,0.40,"12,500",\n')
    with contextlib.suppress(Invalid):
        (edit,) = read(str(tmp_path / "a.csv"), f"{header}\na,USD,0.40,12,500\n")
        require(edit["budgets"] == quoted["budgets"], f"a daily budget of 12,500 was read as {edit['budgets']}")
