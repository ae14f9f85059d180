"""A token of 0.3.0 names only the root of its family, and must end with its issuer after a restore too."""

import contextlib

import msgspec

from kestrel.backup.destination import MANIFEST, envelope_of
from kestrel.backup.folder import Folder
from kestrel.cluster import identity
from kestrel.cluster.config import open_meta
from kestrel.cluster.issued import Issued
from kestrel.cluster.mirror import Mirror
from kestrel.cluster.records import CLUSTER, LINEAGE, TOKENS
from kestrel.http.tokens import Kind, Tokens
from kestrel.meta import codec
from kestrel.meta.sqlite import SqliteStore
from tests.backup.story import FLAGS, run
from tests.backup.tokens import KEEP, issue, namespace_of, restored, revoke, statuses
from tests.cluster import Etcd, wait_until
from tests.meta.test_recovery import FLAG, lose_store
from tests.serving.reading import ok


async def old_line(cluster, store) -> list[str]:
    """An admin token, its child and its grandchild, as 0.3.0 issued them."""
    tokens, line = Tokens((cluster.dir / "secret").read_text().strip()), [issue(cluster, "admin")]
    async with contextlib.AsyncExitStack() as cleanup:
        cleanup.push_async_callback(store.close)
        for kind in Kind.ADMIN, Kind.INGEST:
            parent = tokens.read(line[-1])
            line.append(tokens.mint(kind, origin=parent.origin))
            child = tokens.read(line[-1])
            assert await store.commit({}, {TOKENS + child.id: codec.encode(Issued(child, "", 0, parent.id, 1))})
    return line


def strip_lineage(folder) -> None:
    """As 0.3.0 would have written the backup."""
    _, manifest = Folder(folder).read()
    shared = msgspec.structs.replace(manifest.shared, lineage={})
    (folder / MANIFEST).write_bytes(envelope_of(msgspec.structs.replace(manifest, shared=shared, namespace="")))


async def test_offspring_end_with_their_issuer_after_two_restores(start_cluster, tmp_path):
    old = start_cluster(*FLAGS)
    line, other = await old_line(old, SqliteStore(old.dir / "meta.sqlite")), issue(old, "analyst")
    run(old, "backup", tmp_path / "backup")
    old.stop()
    with restored(old, tmp_path / "second", KEEP) as second:
        run(second, "backup", tmp_path / "backup", "--replace")
    with restored(old, tmp_path / "third", KEEP) as third:
        line.append(newest := issue(third, "analyst", line[1]))
        assert statuses(third, *line) == [200] * 4
        assert revoke(third, line[0], token=line[1]).status == 409
        assert [each["id"] for each in ok(revoke(third, line[0]))["issued"]] == [newest.split(".")[2]]
        wait_until(lambda: statuses(third, *line, other) == [401] * 4 + [200], "the line to end")


async def test_a_surviving_etcd_makes_up_for_an_older_backup(start_cluster, tmp_path):
    with Etcd(tmp_path / "etcd", 1) as etcd:
        old = start_cluster(*FLAGS, "--etcd", etcd.location)
        line = await old_line(old, open_meta(etcd.location, namespace_of(old)))
        run(old, "backup", tmp_path / "backup")
        strip_lineage(tmp_path / "backup")
        old.stop()
        with restored(old, tmp_path / "new", KEEP, "--etcd", etcd.location) as new:
            assert statuses(new, *line) == [200] * 3
            ok(revoke(new, line[0]))
            wait_until(lambda: statuses(new, *line) == [401] * 3, "the line to end")


async def test_they_end_after_a_recovery_of_the_metadata(start_cluster):
    cluster = start_cluster(*FLAGS)
    line = await old_line(cluster, SqliteStore(cluster.dir / "meta.sqlite"))
    cluster.stop()
    store = SqliteStore(cluster.dir / "meta.sqlite")
    as_of_old = msgspec.structs.replace(await identity.read_cluster(store), created=0)
    assert await store.commit({}, {CLUSTER: codec.encode(as_of_old)})
    await store.close()
    cluster.start()
    wait_until(lambda: LINEAGE + "kept" in Mirror.read(cluster.node_dir(0)).items, "the lineage to be mirrored")
    cluster.stop()
    lose_store(cluster)
    cluster.start(FLAG)
    ok(revoke(cluster, line[0]))
    wait_until(lambda: statuses(cluster, *line) == [401] * 3, "the line to end")
