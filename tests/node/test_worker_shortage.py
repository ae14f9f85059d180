"""A job that the system refuses memory or a thread may be tried again. One that meets a bug has failed."""

import os
import resource
import threading

import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from kestrel.errors import JobFailed, Unavailable
from kestrel.limits import MIB
from tests.node.test_workers import echo
from tests.node.test_workers import pool as pool


def without_room(store, prepare):
    """With room for small objects, and none for a thread's stack."""
    work = prepare()
    before, done = resource.getrlimit(resource.RLIMIT_AS), threading.Event()
    for _ in range(os.cpu_count() + 8):  # They use up the stacks that the C library has kept from earlier threads.
        threading.Thread(target=done.wait).start()
    resource.setrlimit(resource.RLIMIT_AS, (psutil.Process().memory_info().vms + MIB, before[1]))
    try:
        work()
    finally:
        resource.setrlimit(resource.RLIMIT_AS, before)
        done.set()


def arrow_thread():
    sink = pa.BufferOutputStream()
    pq.write_table(pa.table({"a": [1], "b": [2]}), sink)
    return pq.ParquetFile(pa.BufferReader(sink.getvalue())).read


def python_thread():
    return threading.Thread(target=int).start


def large_array():
    return lambda: bytearray(256 * MIB)


@pytest.mark.parametrize(
    ("work", "cause"), [(arrow_thread, "worker thread"), (python_thread, "new thread"), (large_array, "MemoryError")]
)
async def test_a_job_that_is_refused_a_thread_or_memory_may_be_tried_again(pool, work, cause):
    with pytest.raises(Unavailable, match=f"lacked memory.*{cause}"):
        await pool.run("read", without_room, work)
    assert await pool.run("read", echo, 7) == 7


def meet_a_bug(store):
    raise pa.ArrowException("Unknown error: something else")


async def test_any_other_error_of_arrow_fails_its_job(pool):
    with pytest.raises(JobFailed, match="something else"):
        await pool.run("read", meet_a_bug)
