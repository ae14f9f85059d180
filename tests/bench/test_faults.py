import asyncio

from kestrel.bench.impairments import Impairment, _Impaired
from kestrel.bench.measures import Measures
from kestrel.bench.report import _worst
from tests.bench.test_command import bench, figures
from tests.cluster import Ports


def test_the_worst_ten_seconds_may_begin_at_any_second():
    measures = Measures()
    for second in range(30):
        for sample in range(100):
            measures.histogram(f"fresh_by_second@{second}").add(2.0 if second in (7, 16) and sample < 6 else 0.1)
    assert _worst(measures, 0, 30) == {"freshness_p99_ms": 2000.0, "from_second": 7}
    assert _worst(measures, 8, 30)["freshness_p99_ms"] < 102


async def test_a_broadcast_does_not_overtake_a_delayed_message(tmp_path):
    """Bug 2475."""
    impaired, sent, socket = _Impaired(tmp_path), [], asyncio.Event()
    write = impaired.delaying(lambda _, message: sent.append(message) or socket.set())
    send_each = impaired.one_by_one(lambda _, messages: sent.extend(messages) or [])
    impaired._now, impaired._suffers = Impairment(delay_s=0.01), True
    assert send_each([socket], ["during"]) == [0]
    write(socket, "held")
    impaired._suffers = False
    assert send_each([socket], ["while held"]) == [0]
    await socket.wait()
    assert send_each([socket], ["after"]) == [] and sent == ["held", "after"]


def test_every_count_is_right_through_each_fault(tmp_path):
    names, ports = ["delay", "loss", "disk", "cpu", "freeze", "zone"], Ports(40)
    flags = ["--dir", str(tmp_path), "--port", str(ports.first), "--start-at", "now", "--history", "0", "--no-replay"]
    try:
        found = figures(bench(*flags, "--faults", ",".join(names), "--duration", "24s"))
    finally:
        ports.release()
    assert "sitecustomize" not in (tmp_path / "bench-cluster.log").read_text()
    worst = {each["fault"]: each["worst_10s_p99_ms"] for each in found["faults"]}
    assert list(worst) == names and found["events_checked"] == 25 * 2000
    assert worst["delay"] > 150 and worst["freeze"] > 500
    # A takeover counts its 500 ms of silence from the last heartbeat, which can be over 100 ms before the cut.
    (log,) = tmp_path.rglob("n2.log")
    assert worst["zone"] > 350 and "this machine is cut off" in log.read_text()
