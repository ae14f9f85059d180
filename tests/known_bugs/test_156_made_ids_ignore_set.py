"""Two campaigns' files that begin alike get the same made ids, if the campaign is given with `--set`."""

from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_misreadings import NOON
from tests.loading.test_nothing_dropped import ids_of


@known_bug("hashing the constant would change ids that are right today")
def test_each_campaigns_rows_get_ids_of_their_own(read, tmp_path):
    table = f"type,advertiser,time\nclick,acme,{NOON}\n"
    spring, summer = (ids_of(read, tmp_path, table, "--set", f"campaign={name}") for name in ("spring", "summer"))
    require(spring != summer, "the second campaign's row would not count")
