"""`import --make-ids` counts rows again after one is deleted."""

from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import this_minute


@known_bug("an id depends on the row's number")
def test_rows_keep_their_ids_when_another_is_deleted(read):
    def ids(rows):
        result = read("type,advertiser,campaign,time\n" + "".join(rows), "--make-ids")
        assert result.status == 0 and len(result.events) == len(rows), result.message
        return {each["id"] for each in result.events}

    start = this_minute()
    rows = [f"click,acme,spring,{start + n}\n" for n in range(10)]
    again = ids(rows[:2] + rows[3:]) - ids(rows)
    require(not again, f"{len(again)} unchanged rows got new ids, and would be billed twice")
