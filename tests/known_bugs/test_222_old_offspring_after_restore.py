"""After a restore of a backup that 0.3.0 made, revoking an admin token leaves the tokens that it issued valid."""

from kestrel.meta.sqlite import SqliteStore
from tests.backup.story import FLAGS, run
from tests.backup.test_lapsed_tokens import restored, statuses
from tests.backup.test_old_offspring import KEEP, old_line, revoke, strip_lineage
from tests.known_bugs.expecting import known_bug, require, within
from tests.serving.reading import ok


@known_bug("neither such a token nor such a backup names its issuer")
async def test_the_offspring_of_an_old_token_end_with_it(start_cluster, tmp_path):
    old = start_cluster(*FLAGS)
    line = await old_line(old, SqliteStore(old.dir / "meta.sqlite"))
    run(old, "backup", tmp_path / "backup")
    strip_lineage(tmp_path / "backup")
    old.stop()
    with restored(old, tmp_path / "new", keep=KEEP) as new:
        assert statuses(new, *line) == [200] * 3
        ok(revoke(new, line[0]))
        require(within(4, lambda: statuses(new, *line) == [401] * 3), "its offspring still work")
