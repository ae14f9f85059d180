"""Stray quotes in a column of remarks swallow no price and no blocked value."""

import pytest

from kestrel.cli.listfile import read_list
from kestrel.cli.ratesfile import read_edits
from kestrel.errors import Invalid


def names_in_rates(path, rows):
    path.write_text("advertiser,cpc,note\n" + rows)
    return [edit.advertiser for edit in read_edits(str(path), None, False)]


def names_in_list(path, rows):
    path.write_text("publisher,clicks,note\n" + rows)
    return read_list("block_publishers", path)


@pytest.mark.parametrize("names", [names_in_rates, names_in_list])
def test_joined_rows_are_refused_and_a_remark_of_two_lines_is_not(tmp_path, names):
    path = tmp_path / "table.csv"
    for rows in 'a,1,"big\nb,2,\nc,3,banner of 5"\n', 'a,1,"\nb,2,"\n':
        with pytest.raises(Invalid, match=r"line \d: quotes may have joined"):
            names(path, rows)
    assert names(path, 'a,1,"agreed in May,\nby phone"\nb,2,"x, y, z"\n') == ["a", "b"]


def test_rows_that_leave_out_their_last_cell_are_not_joined_either(tmp_path):
    (path := tmp_path / "list.csv").write_text('publisher,note,added\np1,"farm\np2,banner 5"\n')
    with pytest.raises(Invalid, match="quotes may have joined"):
        read_list("block_publishers", path)
