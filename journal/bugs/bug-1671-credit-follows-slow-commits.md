# If every commit takes over 0.4 s, credit shrinks until most events are refused

- **Status:** open. It costs throughput, and loses nothing. Credit doubles again every 0.4 s once commits are quick.
- **Found** in the model of one gateway, while tracing [bug 1670](bug-1670-window-held-gateways-at-70-percent.md). It was not run on real nodes.
- **How it shows:** with commits of 0.5 s, a gateway that was 56% busy saved 32% of its events. With 0.8 s it saved 23%. Without credit, it saved all of them in both cases.
- **Cause:** a leader whose parts wait over 0.25 s grants what it has just saved in 0.4 s. That bounds a queue. But if each commit takes longer than that whatever the load, less is saved in the next interval, and so on down to 256 KiB.
  The window of a busy gateway does the same.
- **Test:** `tests/known_bugs/test_1671_credit_follows_slow_commits.py`

## What stands in the way

A slow commit and a long queue look alike to a leader. A disk of 1 MiB/s makes syncs long because they are large, so the time of a sync doesn't tell them apart either. Only a cut does: it shortens a queue's wait, and leaves a slow commit's as it is.

These were weighed on paper:

- **Undo a cut that has halved the rate without shortening the wait.** That needs rates and waits that are smoothed over several intervals, since one large batch can double an interval's rate. It is the next thing to try.
- **Go by the best recent rate.** In the window, that kept light senders waiting for over a second.

Senders with one request in flight and four due each second get at most half of their events through such commits anyway.
