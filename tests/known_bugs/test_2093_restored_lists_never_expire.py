"""Bug 2093: the list of an agency's token that a restore brought stays after that token has expired."""

from kestrel.cluster import agencies
from kestrel.cluster.issued import Issued
from kestrel.cluster.records import TOKENS
from kestrel.http.tokens import Kind, Token
from kestrel.meta import codec
from tests.backup.model import acts
from tests.backup.model.rig import DAY_MS, simulated, until
from tests.known_bugs.expecting import known_bug, require

RESTORED, OWN = "c" * 16, "d" * 16


async def issue_for_a_day(cluster, token_id):
    token = Token(token_id, Kind.AGENCY, expires=cluster.true_ms() + DAY_MS)
    cluster.store.put({TOKENS + token_id: codec.encode(Issued(token, "", cluster.true_ms(), "a" * 16))})
    await agencies.store(cluster.node.view, token_id, ("acme",))


@known_bug("a restore brings the list without the token's record, which has its expiry")
@simulated
async def test_the_list_is_deleted_once_its_token_has_expired(site):
    await issue_for_a_day(old := await site.start("old", acts.NOW_MS), RESTORED)
    backup = await acts.back_up(old)
    await acts.restore(new := await acts.start_successor(site, old, backup), backup)
    await acts.confirm(new)
    await issue_for_a_day(new, OWN)
    assert {*await agencies.read_all(new.store)} == {RESTORED, OWN}
    await acts.stand_still(new, 2 * DAY_MS)
    await until(lambda: not agencies.known(new.node.view, OWN))
    require(not await agencies.read_all(new.store), "the list is still there, a day after its token expired")
