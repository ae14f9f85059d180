# The baseline

Commit `f05bcfe` (tag `baseline`) is the first that does the main job end to end.

    kestrel bench --scale 0.25 --duration 60s --history 1e6 --start-at now

Three nodes on one AMD EPYC virtual machine with 32 logical CPUs, about half of them busy with other work.

| Figure | |
|---|---|
| Saved | 100,010 events/s, none refused; 8,000,000 events checked, every count right |
| Freshness | p50 109 ms, p99 223 ms, max 455 ms |
| Replay | 790,000 events/s, progressing 77% of the time |
| Saved events per CPU-second | 33,000 |
| Closed to exact; pending to saved | p99 0.9 s; 11.1 s |
| Reads at p99: an hour; 90 days | 200 ms; 219 ms |

The node processes took 2.6 of the 3.0 cores. At a quarter of the load, most of that is paid for each message, file and
tick, not for each event.
