"""After a restore, revoking an admin token of 0.3.0 leaves the tokens that it issued valid."""

from kestrel.cluster.issued import Issued
from kestrel.cluster.records import TOKENS
from kestrel.http.tokens import Kind, Tokens
from kestrel.meta import codec
from kestrel.meta.sqlite import SqliteStore
from tests.backup.story import FLAGS, run
from tests.backup.test_lapsed_tokens import issue, restored
from tests.known_bugs.expecting import known_bug, require, within
from tests.serving.reading import ok


@known_bug("such a token doesn't name its issuer, and a backup has no list of tokens")
async def test_the_offspring_of_an_old_token_end_with_it(start_cluster, tmp_path):
    old = start_cluster(*FLAGS)
    tokens = Tokens((old.dir / "secret").read_text().strip())
    parent = tokens.read(issue(old, "admin"))
    child = tokens.read(text := tokens.mint(Kind.ADMIN, origin=parent.origin))  # As 0.3.0 issued it.
    store = SqliteStore(old.dir / "meta.sqlite")
    assert await store.commit({}, {TOKENS + child.id: codec.encode(Issued(child, "", 0, parent.id, 1))})
    await store.close()
    run(old, "backup", tmp_path / "backup")
    old.stop()
    with restored(old, tmp_path / "new", keep=["--keep-tokens"]) as new:
        ok(new.get("/v1/token", token=text))
        ok(new.request("DELETE", f"/v1/tokens/{parent.id}"))
        require(within(4, lambda: new.get("/v1/token", token=text).status == 401), "its offspring still work")
