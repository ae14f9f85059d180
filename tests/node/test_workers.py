"""A node's background processes, run for real beside a stand-in for the rest of the node."""

import asyncio
import errno
import os
import pickle
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest

from kestrel.errors import Unavailable
from kestrel.limits import MIB
from kestrel.load.overload import Level, Overload
from kestrel.log.timing import Now
from kestrel.storage.bucket import TRAFFIC, Bucket
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef
from kestrel.times import TICK_S
from kestrel.workers import pool as workers
from kestrel.workers import priority
from kestrel.workers.liveness import is_stopped, signs_of_life
from kestrel.workers.pacer import Pacer
from kestrel.workers.pool import HUNG_S
from tests.storage.waiting import until

IDLE = SimpleNamespace(waited=lambda now: 0.0)


def hang(store):
    os.kill(os.getpid(), signal.SIGSTOP)


def hang_while_writing(store):
    store.new(0, ".block")[1].write_bytes(b"half")
    threading.Event().wait()


def compute(store, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        pass
    return os.getpid()


def echo(store, value):
    return value


@pytest.fixture
async def pool(tmp_path, monkeypatch, pytestconfig):
    monkeypatch.setenv("PYTHONPATH", str(pytestconfig.rootpath))
    monkeypatch.setattr(workers, "HUNG_S", 2.0)
    monkeypatch.setattr(workers, "REVIEW_S", 0.1)
    tasks = []

    def spawn(work):
        tasks.append(asyncio.create_task(work))
        return tasks[-1]

    node = SimpleNamespace(name="n0", partitions={}, spawn=spawn)
    node.files = SimpleNamespace(store=FileStore(tmp_path), read_range=None)
    node.network = SimpleNamespace(listen=lambda kind, handler: None)
    node.pacer, node.overload = Pacer(node), Overload()
    node.wal, node.now = SimpleNamespace(sync_seconds=0.0), lambda: Now(time.monotonic(), time.time_ns() // 10**6)
    pool = workers.Workers(node)
    spawn(pool.retire())
    spawn(node.pacer.run())
    yield pool
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)
    await until(lambda: all(lane.process.child.reaped for lane in pool._lanes.values() if lane.process))


async def test_an_idle_process_that_hangs_beside_a_busy_one_is_replaced_too_and_a_sound_one_stays(pool):
    frozen, sound = await pool.run("log", compute, 0), await pool.run("books", compute, 0)
    os.kill(frozen, signal.SIGSTOP)
    with pytest.raises(Unavailable):
        await pool.run("step", hang)
    await until(lambda: not pool._lanes["log"].running)
    assert await pool.run("log", compute, 0) != frozen and await pool.run("books", compute, 0) == sound


async def test_processes_that_hang_together_are_replaced_in_one_review(pool, monkeypatch):
    def review(at):
        monkeypatch.setattr(workers, "time", SimpleNamespace(monotonic=lambda: began + at))
        pool._review()

    monkeypatch.setattr(workers, "HUNG_S", HUNG_S)
    monkeypatch.setattr(workers, "REVIEW_S", 3600)
    lanes = "step", "log"
    pids = [await pool.run(lane, compute, 0) for lane in lanes]
    await asyncio.sleep(0.2)
    (step, log), began = (pool._lanes[lane].running for lane in lanes), time.monotonic()
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    job = asyncio.create_task(pool.run("step", echo, 1))
    await until(lambda: step.busy and all(map(is_stopped, pids)))
    review(0), review(5)
    await until(lambda: log.busy)
    review(10), review(HUNG_S)
    assert not (step.ended or log.ended)
    review(HUNG_S + 5)
    assert step.ended and log.ended
    with pytest.raises(Unavailable):
        await job


async def test_a_hung_process_is_replaced_and_a_busy_one_is_not(pool):
    first = await pool.run("step", compute, 0)
    assert await pool.run("step", compute, 3) == first
    with pytest.raises(Unavailable, match="starts again"):
        await pool.run("step", hang)
    assert await pool.run("step", compute, 0) != first


async def test_a_process_that_has_just_answered_is_not_idle_and_later_is(pool, monkeypatch):
    monkeypatch.setattr(workers, "REVIEW_S", 0)
    monkeypatch.setattr(workers, "time", SimpleNamespace(monotonic=lambda: now))
    now = 1000.0
    first = await pool.run("step", compute, 0.3)
    assert await pool.run("step", compute, 0) == first
    now += workers.IDLE_EXIT_S + 1
    await until(lambda: not pool._lanes["step"].running)


async def test_a_worker_is_its_nodes_child_shows_its_lane_and_outlives_the_fork_server(pool):
    worker = psutil.Process(await pool.run("breakdown", compute, 0))
    assert (worker.ppid(), worker.name()[:12]) == (os.getpid(), "kestrel-brea")
    assert worker.cmdline()[3:6] == ["kestrel.workers.worker", "breakdown", str(pool.node.files.store.root)]
    server = psutil.Process(pool._forks._running[0].pid)
    server.kill()
    await until(lambda: server.status() == psutil.STATUS_ZOMBIE)
    assert await pool.run("breakdown", compute, 0) == worker.pid
    assert await pool.run("step", echo, 7) == 7


async def test_workers_start_and_end_under_a_parent_that_ignores_its_children(pool):
    before = signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    try:
        os.kill(await pool.run("step", compute, 0), signal.SIGKILL)
        await until(lambda: pool._lanes["step"].process.child.reaped)
        assert await pool.run("step", echo, 7) == 7
    finally:
        signal.signal(signal.SIGCHLD, before)


@pytest.mark.parametrize("call", ["socket.socketpair", "socket.send_fds", "os.ftruncate", "asyncio.open_connection"])
async def test_a_worker_that_can_not_be_started_fails_only_its_job_and_leaks_nothing(pool, monkeypatch, call):
    def fail(*arguments, **options):
        raise OSError(errno.EMFILE, "Too many open files")

    await pool.run("read", echo, 0)
    before = psutil.Process().num_fds()
    with monkeypatch.context() as patch:
        patch.setattr(call, fail)
        with pytest.raises(Unavailable, match="Too many open files"):
            await pool.run("step", echo, 1)
    assert psutil.Process().num_fds() <= before
    assert await pool.run("step", echo, 2) == 2


def test_a_process_that_only_waits_for_a_core_shows_signs_of_life():
    command, core = [sys.executable, "-c", "print(flush=True)\nwhile True: pass"], min(os.sched_getaffinity(0))
    with (
        subprocess.Popen(command, stdout=subprocess.PIPE) as busy,
        subprocess.Popen(command, stdout=subprocess.PIPE) as starved,
    ):
        try:
            for each in busy, starved:
                each.stdout.readline()
                os.sched_setaffinity(each.pid, [core])
            os.setpriority(os.PRIO_PROCESS, starved.pid, 19)
            assert len({signs_of_life(starved.pid) for _ in range(10)}) == 10
        finally:
            busy.kill()
            starved.kill()


async def test_a_process_that_hangs_in_the_middle_of_a_file_is_replaced(pool):
    with pytest.raises(Unavailable, match="starts again"):
        await asyncio.wait_for(pool.run("step", hang_while_writing), 60)


async def test_each_reader_gets_its_own_reply_though_others_give_up(pool):
    values = [bytes([number]) * (number * 5000) for number in range(100)]
    reads = [asyncio.create_task(pool.run("read", echo, value)) for value in values]
    await asyncio.sleep(0.01)
    for read in reads[::3]:
        read.cancel()
    assert await asyncio.gather(*reads[1::3], *reads[2::3]) == values[1::3] + values[2::3]


async def test_all_jobs_sent_to_a_process_fail_with_it(pool):
    jobs = [pool.run("read", hang), *(pool.run("read", echo, number) for number in range(3))]
    assert all(isinstance(outcome, Unavailable) for outcome in await asyncio.gather(*jobs, return_exceptions=True))
    assert await pool.run("read", echo, 7) == 7


def write(store, fails):
    store.new(0, ".parquet")[1].write_bytes(b"records")
    if fails:
        raise OSError(errno.EIO, "Input/output error")


async def test_a_failed_job_leaves_no_files_and_takes_none_of_an_earlier_one(pool):
    await pool.run("step", write, False)
    kept = pool.node.files.store.names(0)
    with pytest.raises(Unavailable, match="Input/output error"):
        await pool.run("step", write, True)
    assert pool.node.files.store.names(0) == kept != set()


def spin(store, begun):
    begun.touch()
    while True:
        pass


@pytest.mark.parametrize("running", [False, True])
async def test_a_read_whose_client_leaves_is_stopped_and_its_process_stays(pool, tmp_path, running):
    read = asyncio.create_task(pool.read("audit", spin, tmp_path / "begun"))
    await asyncio.sleep(0.01)
    while running and not (tmp_path / "begun").exists():
        await asyncio.sleep(0.01)
    read.cancel()
    pid = await asyncio.wait_for(pool.read("audit", compute, 0.3), 60)
    assert await pool.run("audit", compute, 0) == pid


def pieces(store, data):
    return [pickle.PickleBuffer(data), 7, pickle.PickleBuffer(b"")]


async def test_buffers_cross_both_ways_as_bytes(pool):
    data = os.urandom(5_000_000)
    assert await pool.read("scan", pieces, pickle.PickleBuffer(data)) == [data, 7, b""]


def download(store, ref, times):
    for _ in range(times):
        Bucket(ref.bucket).read_now(ref, 0, ref.size)


def sessions(store):
    return os.getsid(0), Path("/proc/self/autogroup").read_text() if Path("/proc/self/autogroup").exists() else None


async def test_what_a_worker_reads_from_the_bucket_is_charged_while_it_runs_and_reported(pool, s3, monkeypatch):
    """The bucket serves 1 MiB for each tick of the pacer's clock, so any machine would read 50 MiB unpaced."""
    monkeypatch.setattr(workers, "HUNG_S", HUNG_S)  # A worker that waits for a slow bucket shows no sign of life.
    node, ref = pool.node, FileRef("0/a.parquet", "archive", MIB, b"", 1, 0, 1, bucket=s3.url)
    s3.put("history/0/a.parquet", bytes(ref.size))
    await pool.run("replay", download, ref, 1)
    pid, reads, ticks = await pool.run("replay", compute, 0), [], 0

    def forward(handler):
        reads.append(turn := threading.Event())
        if turn.wait(60):
            handler.forward()

    def now():
        nonlocal ticks
        if node.pacer.holds(pid):
            ticks += 1
        elif reads:
            ticks += 1
            reads.pop().set()
        return Now(ticks * TICK_S, round(ticks * TICK_S * 1000))

    monkeypatch.setattr("tests.s3._Forward.do_GET", forward)
    node.pacer = Pacer(SimpleNamespace(**vars(node) | {"now": now}), "4")
    before, served = TRAFFIC.bytes_read, s3.bytes_read
    node.spawn(node.pacer.run())
    job = asyncio.ensure_future(pool.run("replay", download, ref, 1000))
    await until(lambda: TRAFFIC.bytes_read >= before + MIB, 300, 0.01)  # It may wait long for a core.
    first = ticks
    await until(lambda: ticks >= first + 2 / TICK_S, 300, 0.01)
    node.pacer.budget.rate = 0
    await until(lambda: ticks >= first + 2.5 / TICK_S, 300, 0.01)
    assert not job.done() and MIB <= TRAFFIC.bytes_read - before <= s3.bytes_read - served < 24 * MIB
    job.cancel()


async def test_the_replay_worker_has_the_lowest_share_among_sessions_too(pool):
    own_session, own_group = sessions(None)  # The group is empty for a process that has never left the first session.
    session, group = await pool.run("replay", sessions)
    assert group is None or (session != own_session and group.endswith("nice 19\n"))
    assert await pool.run("step", sessions) == sessions(None) == (own_session, own_group)


def wait_for(store, flag):
    flag.with_suffix(".begun").touch()
    while not flag.exists():
        time.sleep(0.01)


@pytest.mark.parametrize("level", [Level.BACKGROUND, Level.EVENTS])
@pytest.mark.parametrize("lane", ["replay", "audit", "compact", "step"])
async def test_under_overload_replays_and_audits_pause_for_as_long_as_live_work_waits(pool, tmp_path, lane, level):
    node, flag = pool.node, tmp_path / "go"
    pid = await pool.run(lane, compute, 0)
    job = asyncio.ensure_future(pool.run(lane, wait_for, flag))
    await until(flag.with_suffix(".begun").exists)
    node.overload.level, node.overload.standing = level, True
    if lane != "step":
        await until(lambda: node.pacer.budget.paused and psutil.Process(pid).status() == psutil.STATUS_STOPPED)
    flag.touch()
    if lane in ("replay", "audit"):
        assert not (await asyncio.wait([job], timeout=0.5))[0]
        node.overload.standing = False
    await asyncio.wait_for(job, 120)


async def test_overload_pauses_the_helpers_that_share_its_machine_or_have_no_live_work(pool):
    node, sent = pool.node, {}
    node.view = SimpleNamespace(machine_of={"n0": "here", "near": "here", "far": "there", "spare": "other"}.get)
    node.network.send = sent.__setitem__
    node.pacer.helpers.update(["n0", "near", "far"])
    node.pacer.spare_helpers.update(["spare"])
    node.overload.level, node.overload.standing = Level.BACKGROUND, True
    await until(lambda: sent)
    assert {name: strain.overloaded for name, strain in sent.items()} == {"near": True, "far": False, "spare": True}


@pytest.mark.parametrize("cause", ["a closing", "a backlog", "time"])
async def test_a_step_leaves_spare_cores_once_it_is_awaited(pool, tmp_path, monkeypatch, cause):
    policies, state = [], SimpleNamespace(awaits_step=False, is_step_overdue=False, unarchived_bytes=64 * MIB)
    monkeypatch.setattr(os, "sched_setscheduler", lambda pid, policy, _: policies.append(policy))
    monkeypatch.setattr(priority, "SPARE_S", 0.2 if cause == "time" else 600)
    pool.node.partitions[0] = SimpleNamespace(leading=True, state=state, fold=None, intake=IDLE)
    await pool.run("step", compute, 0)
    policies.clear()
    job = asyncio.ensure_future(pool.run("step", wait_for, tmp_path / "go"))
    await until((tmp_path / "go.begun").exists)
    state.awaits_step, state.is_step_overdue = cause == "a closing", cause == "a backlog"
    await until(lambda: policies[0] == os.SCHED_IDLE and policies[-1] == os.SCHED_OTHER)
    (tmp_path / "go").touch()
    await job


async def test_an_awaited_step_stays_on_spare_cores_while_they_feed_it(monkeypatch):
    policies, looks = [], []
    monkeypatch.setattr(priority, "_set_policy", lambda _, policy: policies.append(policy))
    monkeypatch.setattr(priority, "cpu_s", lambda _: looks.append(1) or time.monotonic())
    monkeypatch.setattr(priority, "SPARE_S", 600)
    async with priority.on_spare_cores(SimpleNamespace(pid=0), lambda: True, lambda: True):
        await until(lambda: len(looks) > 3)
        assert policies == [os.SCHED_IDLE]


async def test_steps_are_never_idle_without_the_right_to_come_back(pool, monkeypatch):
    idled = []

    def set_policy(pid, policy, _):
        if policy != os.SCHED_IDLE:
            raise PermissionError
        idled.append(pid)

    monkeypatch.setattr(os, "sched_setscheduler", set_policy)
    state = SimpleNamespace(awaits_step=False, is_step_overdue=False, unarchived_bytes=64 * MIB)
    pool.node.partitions[0] = SimpleNamespace(leading=True, state=state, fold=None, intake=IDLE)
    assert await pool.run("step", compute, 0) not in idled and len(idled) == 1


async def test_a_group_of_one_client_gets_every_second_turn_beside_a_crowd(pool):
    order = []

    async def work(group, client):
        async with pool.turn_in_group("scan", group, client):
            order.append(group)
            await asyncio.sleep(0)

    await asyncio.gather(*(work("exports", str(number)) for number in range(40)), work("tops", "one"))
    assert order.index("tops") <= 1


async def test_short_jobs_get_their_groups_half_of_the_time_and_are_not_judged_by_their_wait_for_an_export(pool):
    order = []

    async def work(group, client, seconds):
        async with pool.turn_in_group("scan", group, client):
            order.append(group)
            await asyncio.sleep(seconds)

    exports = [asyncio.create_task(work("exports", f"exporter{number}", 1)) for number in range(3)]
    await asyncio.gather(*(work("tops", "dashboards", 0) for _ in range(12)), *exports)
    assert order.count("tops") == 12 and order[-1] == "exports"
