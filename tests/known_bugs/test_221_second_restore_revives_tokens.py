"""A second restore of one backup revives a token that the first restored cluster issued and revoked."""

from tests.backup.story import FLAGS, run
from tests.backup.test_lapsed_tokens import issue, restored
from tests.known_bugs.expecting import known_bug, require, within
from tests.serving.reading import ok


@known_bug("without the backed-up cluster's store, nothing names the first restored cluster")
def test_a_token_that_was_revoked_between_two_restores_stays_revoked(start_cluster, tmp_path):
    run(old := start_cluster(*FLAGS), "backup", tmp_path / "backup")
    old.stop()
    with restored(old, tmp_path / "second") as second:
        leaked = issue(second, "admin")
        ok(second.request("DELETE", f"/v1/tokens/{leaked.split('.')[2]}"))
    with restored(old, tmp_path / "third") as third:
        require(within(4, lambda: third.get("/v1/token", token=leaked).status == 401), "the token works again")
