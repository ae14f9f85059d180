# If every commit takes over 0.4 s, credit shrinks until most events are refused

- **Status:** fixed for commits of up to 0.6 s, since a log now [takes twice its credit](../fresh-near-capacity.md) before the first refusal. In the model, all events are then saved at 0.5 and 0.6 s, 40% at 0.7 s, and 32% at 0.8 s. The rest is open, as follows. It costs throughput, and loses nothing. Credit doubles again every 0.4 s once commits are quick.
- **Found** in the model of one gateway, while tracing [bug 1670](bug-1670-window-held-gateways-at-70-percent.md). Real nodes show it too.
- **How it shows:** with commits of 0.5 s, a gateway that was 56% busy saved 32% of its events. With 0.8 s it saved 23%. Without credit, it saved all of them in both cases.
- **Cause:** a leader whose parts wait over 0.25 s grants what it has just saved in 0.4 s. That bounds a queue. But if each commit takes longer than that whatever the load, less is saved in the next interval, and so on down to 256 KiB.
  The window of a busy gateway does the same.
- **Test:** `tests/known_bugs/test_1671_credit_follows_slow_commits.py`

## What stands in the way

A slow commit and a long queue look alike to a leader. A disk of 1 MiB/s makes syncs long because they are large, so the time of a sync doesn't tell them apart either. Only a cut does: it shortens a queue's wait, and leaves a slow commit's as it is.

## Letting the window replace credit

`experiments/window_for_slow_commits.patch` waives credit while every partition's answers take over 0.25 s, even with CPU to spare. The window then holds up to 0.7 s of work.
In the model that saved everything with commits of 0.5 s, and 79% with 0.8 s. With overloaded leaders, light senders were served sooner than today.

Both versions then ran at once, each with three real nodes and six partitions on four cores. 2,250 senders offered 150,000 events/s for 12 s, beside 15 light ones with another token. Each group commit of the log slept first.
A run that saved everything shows 170 to 177 thousand a second, since late answers were counted too. The first pair of the first row had a wider waiver.

| Each group commit sleeps | Thousands saved a second: today; with the patch | Unconfirmed events | Light senders: share saved, and median wait |
|---|---|---|---|
| 0.25 s | 64, 63, 62; **170, 172, 172** | None | All, 0.45 s, in both |
| 0.45 s | 40, 40; 55, 56 | None | All, 0.75 s, in both |
| 1.5 s for each MB | 33; **24** | None; **129,400** | All, 0.86 s; **44%, 2.0 s** |
| 5 s for each MB | None, in both | 152,530; 102,210 | None, in both |

**It is not kept.** It mends disks that are slow to sync, and harms those that are slow to write. There the window's floor of 3 MiB for each gateway is presumably more than can be saved before the deadline. The model has no such disk.

## Weighed on paper


- **Undo a cut that has halved the rate without shortening the wait.** That needs rates and waits that are smoothed over several intervals, since one large batch can double an interval's rate. It is the next thing to try.
- **Go by the best recent rate.** In the window, that kept light senders waiting for over a second.

Senders with one request in flight and four due each second get at most half of their events through such commits anyway.
