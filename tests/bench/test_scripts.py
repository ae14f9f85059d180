import pytest

from benchmarks import senders
from benchmarks.ledger import stage_of
from kestrel.bench.plan import Access
from kestrel.errors import KestrelError


@pytest.mark.parametrize(
    ("paths", "stage"),
    [
        (["cli/node"], "Log protocol and event loop"),
        (["http/server", "counting/decode"], "Decoding and packing"),
        (["partition/shard", "fastpath/state", "counting/fold"], "Live folds"),
        (["partition/shard", "fastpath/feed"], "Streams and polls"),
        (["storage/wal/writer"], "Log writer"),
        (["partition/replication", "net/encryption", "http/tls"], "Messages between nodes"),
    ],
)
def test_a_sample_belongs_to_its_innermost_package(paths, stage):
    assert stage_of([f"{path}.py f" for path in reversed(paths)]) == stage


async def test_senders_settle_what_is_doubtful_and_notice_a_wrong_count(start_cluster, monkeypatch):
    cluster = start_cluster()
    account = senders.Account(Access(tuple(cluster.gateways), cluster.admin_token), advertisers=3, campaigns=4)
    with senders.Sender(account.gateways[0]) as sender:
        await sender.deliver(account.batch(20))
    account.doubt(account.batch(5))
    await account.check()
    assert account.saved.total() == 25
    account.saved[0] += 1
    monkeypatch.setattr(senders, "_COUNTED_S", 0)
    with pytest.raises(KestrelError, match="26 events were saved, and 25 are counted"):
        await account.check()
