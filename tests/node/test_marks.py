"""Real clusters go back under running senders. Each acknowledged event counts once, and only a real loss alarms."""

import contextlib
import shutil
import threading
import time

import pytest

from kestrel import marks
from kestrel.client import Client, witness
from tests.backup.story import FLAGS, read, run
from tests.backup.tokens import KEEP, successor
from tests.cluster import Cluster, event, wait_until
from tests.loading.test_kafka import brokers, consume  # noqa: F401
from tests.meta.test_recovery import lose_store
from tests.serving.reading import MINUTE, ok, this_minute

HOUR = 60 * MINUTE
START = this_minute() - 3 * HOUR
RATES = {"currency": "USD", "cpm": "1", "cpc": "1"}
ONE_LOG_OR_SPREAD = pytest.mark.parametrize("logs", [1, 2], ids=["one log", "spread"])


@pytest.fixture(autouse=True)
def _idle_senders_ask_often(monkeypatch):
    monkeypatch.setattr(witness, "EVERY_S", 2.0)


def spread(cluster, logs, advertiser="a1"):
    assert cluster.post("/v1/spread", {"advertiser": advertiser, "over": logs}).status == 202
    wait_until(lambda: max(each["logs"] for each in cluster.status()["partitions"]) == logs, "the resize")
    cluster.wait_healthy()


def counted(cluster, advertiser="a1"):
    query = {"advertiser": advertiser, "from": START, "to": this_minute() + MINUTE, "step": "total"}
    (window,) = read(cluster, "/v1/counts", query).json()["windows"]
    return sum(each["impressions"] + each["clicks"] for each in window["campaigns"].values())


def acknowledge(cluster, name):
    return wait_until(lambda: cluster.send([event(name)]).json().get("mark"), name)


def verdicts(cluster, *texts):
    def known():
        found = cluster.post("/v1/marks", {"marks": texts}, token=cluster.token("ingest")).json().get("marks")
        return found if found and "unknown" not in found else None

    return wait_until(known, "the verdicts")


def holds_invoices(cluster):
    """Each call that is not held issues another hour's invoice."""
    ok(cluster.request("PUT", "/v1/advertisers/a1/rates", RATES))
    cluster.hours = hours = getattr(cluster, "hours", 0) + 1
    period = {"advertiser": "a1", "from": START - hours * HOUR, "to": START - (hours - 1) * HOUR}

    def answered():
        reply = cluster.post("/v1/invoices", period)
        return reply.status != 503 and b"not wholly exact" not in reply.body and reply

    reply = wait_until(answered)
    assert reply.status < 300 or (reply.status == 409 and b"a sender's mark" in reply.body), reply.body
    return reply.status == 409


def snapshot(cluster, folder):
    shutil.copytree(cluster.dir, folder, ignore=shutil.ignore_patterns("*.sock"))


@contextlib.contextmanager
def traffic(send):
    """Calls `send` with the next ten numbers, about 200 times a second. Yields a list whose one item counts them."""
    sent, stop = [0], threading.Event()

    def flow():
        while not stop.wait(0.005):
            send(range(sent[0], sent[0] + 10))
            sent[0] += 10

    (thread := threading.Thread(target=flow)).start()
    try:
        yield sent
    finally:
        stop.set()
        thread.join()


def test_a_restore_under_load_ends_with_every_event_counted_once(start_cluster, brokers, consume, tmp_path):  # noqa: F811
    old = start_cluster(*FLAGS)
    spread(old, 2, "disk")
    new, lost = successor(old, tmp_path / "new"), []
    urls = [*old.gateways, *(f"http://127.0.0.1:{new.port + 10 * node}" for node in range(3))]
    member = consume(old, urls=urls)

    def each_kind(number, advertiser):
        late = {"time": START + number} if number % 50 == 0 else {}
        return event(f"e{number}", advertiser, type="impression" if number % 3 else "click", **late)

    def more(sent):
        goal = sent[0] + 1500
        wait_until(lambda: min(member.last["saved"], disk.stats.saved, memory.stats.saved) > goal, "more traffic", 120)

    def send(numbers):
        for number in numbers:
            assert disk.offer(each_kind(number, "disk")) and memory.offer(each_kind(number, "memory"))
        brokers.produce(each_kind(number, "kafka") for number in numbers)

    with contextlib.ExitStack() as stack:
        client = stack.enter_context(Client(urls, old.token("ingest"), timeout=120))
        disk = client.sender(queue_dir=tmp_path / "queue", on_lost=lost.append, buffer_bytes=16 << 20)
        memory, idle = client.sender(on_lost=lost.append), client.sender(on_lost=lost.append)
        with traffic(send) as sent:
            more(sent)
            more(sent)
            run(old, "backup", tmp_path / "backup")
            idle.put(event("only", "idle"))
            spread(old, 3, "disk")
            more(sent)
            old.stop()
            run(stack.enter_context(new), "restore", tmp_path / "backup", KEEP)
            more(sent)
        expected = {"disk": sent[0], "memory": sent[0], "kafka": sent[0], "idle": 1}
        wait_until(lambda: {name: counted(new, name) for name in expected} == expected, f"{expected}", 120)
        assert not lost and member.last["rewound"] and 0 < disk.stats.resent < sent[0]
        assert "a sender's mark" not in str(new.status()["problems"])


@ONE_LOG_OR_SPREAD
@pytest.mark.parametrize("stopped", [False, True], ids=["of running machines", "of stopped ones"])
def test_snapshots_of_all_disks_are_exposed_by_a_sender(start_cluster, tmp_path, logs, stopped):
    """Bug 12. The metadata store goes back too, so nothing in the cluster remembers the later events."""
    cluster = start_cluster("--partitions", "1")
    spread(cluster, logs)
    kept = acknowledge(cluster, "kept")
    if stopped:
        cluster.stop()
        snapshot(cluster, tmp_path / "old")
        cluster.start()
    else:
        with cluster.standing_still():
            snapshot(cluster, tmp_path / "old")
    with Client(cluster.gateways, cluster.token("ingest")) as client:
        with client.sender(queue_dir=tmp_path / "queue") as sender:
            for number in range(20):
                sender.put(event(f"lost{number}"))
        stale = acknowledge(cluster, "lost0")
        cluster.cut_power(0, 1, 2)
        cluster.stop()
        shutil.rmtree(cluster.dir)
        (tmp_path / "old").rename(cluster.dir)
        cluster.start()
        # A log that was stopped cleanly skips nothing, so these use the lost positions again.
        wait_until(lambda: cluster.send([event(f"new{number}") for number in range(2000)]).status == 200)
        assert counted(cluster) == 2001

        forged = stale.rpartition(".")[0] + "." + kept.rpartition(".")[2]
        assert verdicts(cluster, kept, forged) == ["kept", "lost"] and not holds_invoices(cluster)

        with client.sender(queue_dir=tmp_path / "queue"):
            wait_until(lambda: counted(cluster) == 2021, "the events to be sent again")
    assert holds_invoices(cluster)
    wait_until(lambda: "a sender's mark" in str(cluster.status()["problems"]), "the alarm")
    assert cluster.cli("cluster", "confirm").returncode == 0
    assert verdicts(cluster, stale) == ["lost"] and not holds_invoices(cluster)


@ONE_LOG_OR_SPREAD
def test_after_trust_disks_senders_resend_and_nothing_alarms(start_cluster, tmp_path, logs):
    cluster = start_cluster("--partitions", "1")
    spread(cluster, logs)
    with Client(cluster.gateways, cluster.token("ingest")) as client, client.sender() as sender:
        kept = acknowledge(cluster, "kept")
        with cluster.standing_still():
            snapshot(cluster, tmp_path / "old")
        for number in range(20):
            sender.put(event(f"lost{number}"))
        sender.flush()
        lost = acknowledge(cluster, "lost0")
        assert not holds_invoices(cluster)  # The metadata store has now witnessed the home's later records.
        cluster.cut_power(0, 1, 2)
        for node in range(3):
            shutil.rmtree(target := cluster.node_dir(node))
            shutil.copytree(tmp_path / "old" / target.relative_to(cluster.dir), target)
        cluster.restart(0, 1, 2)
        wait_until(lambda: "trust-disks" in str(cluster.status()["problems"]), "the advice")
        assert cluster.cli("cluster", "trust-disks", "--all", "--accept-loss").returncode == 0
        wait_until(lambda: counted(cluster) == 21, "the events to be sent again")
        wait_until(lambda: cluster.status()["partitions"][0]["logs"] == logs)
        cluster.wait_healthy()
        cluster.hours -= 1  # The last invoice was lost too, so it must be issued again before any other.
        assert verdicts(cluster, lost) == ["lost"] and verdicts(cluster, kept) and not holds_invoices(cluster)


@ONE_LOG_OR_SPREAD
def test_after_a_recovery_that_accepts_a_loss_senders_resend_and_nothing_alarms(start_cluster, logs):
    cluster = start_cluster("--partitions", "1")
    spread(cluster, logs)
    acknowledge(cluster, "kept")
    wait_until(lambda: counted(cluster) == 1)
    cluster.wait_healthy()
    cluster.cut_power(0)
    with Client(cluster.gateways, cluster.token("ingest")) as client, client.sender() as sender:
        for number in range(20):
            sender.put(event(f"lost{number}"))
        sender.flush()
        cluster.cut_power(1, 2)
        cluster.stop()
        lose_store(cluster)
        for node in 1, 2:
            shutil.rmtree(cluster.node_dir(node))
        cluster.start("--recover-metadata", "--accept-loss")
        wait_until(lambda: counted(cluster) == 21, "the events to be sent again")
    assert sender.stats.resent >= 20 and not holds_invoices(cluster)


def test_takeovers_power_cuts_and_resizes_lose_no_mark(start_cluster):
    cluster, texts = start_cluster("--partitions", "1"), []

    def take_over():
        cluster.restart(cluster.leader(0))

    def cut_power():
        cluster.cut_power(0, 1, 2)
        cluster.restart(0, 1, 2)

    def send(numbers):
        assert all(
            sender.offer(event(f"e{number}", type="impression" if number % 9 else "click")) for number in numbers
        )

    faults = [take_over, cut_power, lambda: spread(cluster, 2), take_over, lambda: spread(cluster, 3), cut_power]
    with Client(cluster.gateways, cluster.token("ingest"), timeout=120) as client, client.sender() as sender:
        with traffic(send) as sent:
            for number, fault in enumerate([*faults, lambda: spread(cluster, 1)]):
                texts.append(acknowledge(cluster, f"before{number}"))
                fault()
                cluster.wait_healthy()
                assert verdicts(cluster, *texts) == ["kept"] * len(texts)
        sender.flush(saved=True)
    assert sender.stats.resent == 0 and counted(cluster) == sent[0] + len(texts) and not holds_invoices(cluster)


def test_saved_events_follow_a_queue_only_to_a_cluster_that_replaces_theirs(start_cluster, tmp_path, caplog):
    """Bug 1380."""

    def send_through_queue(cluster, name):
        with Client(cluster.gateways, cluster.token("ingest")) as client, client.sender(queue_dir=queue) as sender:
            sender.put(event(name))

    staging, production, queue = start_cluster(*FLAGS), start_cluster(*FLAGS), tmp_path / "queue"
    send_through_queue(staging, "test")
    of_staging = acknowledge(staging, "test")
    staging.stop()
    wait_until(lambda: send_through_queue(production, "real") or "unrelated" in caplog.text, "the warning")
    assert counted(production) == 1 and verdicts(production, of_staging) == ["foreign"]

    run(production, "backup", tmp_path / "backup")
    production.stop()
    (tmp_path / "rebuilt").mkdir()
    shutil.copy(production.dir / "secret", tmp_path / "rebuilt")
    with Cluster(tmp_path / "rebuilt", *FLAGS) as rebuilt:
        wait_until(lambda: send_through_queue(rebuilt, "new") or counted(rebuilt) >= 2, "the real event")
        assert counted(rebuilt) == 2
        of_rebuilt = acknowledge(rebuilt, "new")
    with Cluster(tmp_path / "restored", *FLAGS, "--restoring") as restored:  # With a new secret.
        run(restored, "restore", tmp_path / "backup", KEEP)
        assert verdicts(restored, of_rebuilt) == ["lost"]


def test_a_full_check_of_marks_that_name_many_logs_is_answered(start_cluster):
    """Bug 2018. One question to the leader takes fewer claims."""
    cluster = start_cluster("--partitions", "1")
    own, time_ms, (place,) = marks.read(kept := acknowledge(cluster, "e"))
    stripes = [{(1024 * serial, place.run): 1 + number for serial in range(1, 41)} for number in range(255)]
    assert verdicts(cluster, *(marks.write(own, time_ms, each) for each in stripes), kept) == ["lost"] * 255 + ["kept"]


def test_what_is_no_mark_of_this_cluster_raises_no_alarm(start_cluster):
    cluster = start_cluster("--partitions", "1")
    own, now = marks.read(acknowledge(cluster, "e")).cluster, int(time.time() * 1000)
    invented = [(own, {(0, 1): 2**40}), (own, {(1024, 1): 5}), (own, {(7, 1): 1}), ("0" * 12, {(0, 1): 1})]
    expected = ["lost", "lost", "lost", "foreign"]
    assert verdicts(cluster, *(marks.write(name, now, places) + ".x" for name, places in invented)) == expected
    for body in {"marks": ["r2.x"]}, {"marks": ["m1."]}, {"marks": ["m1.é"]}, {"marks": ["m1.kwEC"] * 257}, []:
        assert cluster.post("/v1/marks", body).status in (400, 422)
    assert cluster.post("/v1/marks", {"marks": []}, token=cluster.token("advertiser", "a1")).status == 403
    assert not holds_invoices(cluster)
