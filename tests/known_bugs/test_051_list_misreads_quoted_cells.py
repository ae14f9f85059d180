"""Block lists with several columns misread quoted cells."""

import contextlib

import pytest

from kestrel.cli.listfile import read_list
from kestrel.errors import Invalid
from tests.known_bugs.expecting import known_bug, require

TABLES = {
    "#1 Deals": 'publisher,reason\n"#1 Deals",farm\nother.example,farm\n',
    "prizes.example": 'ticket,publisher\n"#1042",prizes.example\nby mail,other.example\n',
    "games.example": '"reason", "publisher"\n"farm", "games.example"\n',
    "00731": 'publisher,reason\n="00731",farm\n',
}


@known_bug("tables don't read quotes as plain lists do")
@pytest.mark.parametrize("name", TABLES)
def test_a_quoted_cell_is_read_or_refused(tmp_path, name):
    (path := tmp_path / "blocked.csv").write_text(TABLES[name])
    with contextlib.suppress(Invalid):
        require(name in (values := read_list("block_publishers", path)), f"it is read as {values}")
