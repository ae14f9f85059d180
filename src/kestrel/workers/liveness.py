"""Tells a worker process that is working from one that hangs."""

import time

import psutil


def signs_of_life(pid: int) -> tuple[float, ...]:
    """They change while the process's job computes, reads, writes or waits for a core. Empty if that can't be told."""
    try:
        process = psutil.Process(pid)
        counters = process.io_counters()
        cpu = process.cpu_times()[:2]
        is_runnable = process.status() == psutil.STATUS_RUNNING
    except (psutil.Error, OSError):
        return ()
    return (counters.read_bytes, counters.write_bytes, *cpu, time.monotonic() if is_runnable else 0.0)


def is_stopped(pid: int) -> bool:
    """By a signal or a debugger. Unlike silence, that shows at once."""
    try:
        return psutil.Process(pid).status() in (psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP)
    except (psutil.Error, OSError):
        return False
