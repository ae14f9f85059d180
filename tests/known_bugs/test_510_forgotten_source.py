"""After partition 0 is lost, a source's row that is given to one of that partition's advertisers counts again."""

from kestrel.names import partition_of
from tests.cluster import wait_until
from tests.known_bugs.expecting import known_bug, require
from tests.loading.test_sources import Importer


@known_bug("only the lost record could show the edit")
def test_an_edit_to_a_forgotten_source_does_not_count_twice(start_cluster, tmp_path, monkeypatch, capsys):
    cluster = start_cluster("--partitions", "2", nodes=6)
    cluster.wait_healthy()
    load = Importer(cluster, tmp_path, monkeypatch, capsys)
    load.name = next(name for n in range(99) if partition_of(name := f"a{n}", 2) == 1)
    rows = [f"click,{load.name},c,{load.minute - 1000 + number},n\n" for number in range(5)]
    assert not load(rows)
    sound, other = load.name, next(name for n in range(99) if partition_of(name := f"a{n}", 2) == 0)
    rows[1] = rows[1].replace(sound, other)
    assert "Nothing was sent" in load(rows) and load.clicks == 5

    lost, kept = ({each["node"] for each in partition["replicas"]} for partition in cluster.status()["partitions"])
    assert len(lost & kept) <= 1
    cluster.kill(*lost)
    for node in lost:
        cluster.wipe(node)
    cluster.restart(*lost)
    wait_until(lambda: cluster.cli("cluster", "trust-disks", "0", "--accept-loss").returncode == 0, "the order")
    cluster.wait_healthy()
    load(rows)
    assert wait_until(lambda: [load.clicks], "the counts") == [5]
    load.name = other
    (clicks,) = wait_until(lambda: [load.clicks], "the counts")
    assert clicks in (0, 1)
    require(clicks == 0, "the edited row counts beside its original")
