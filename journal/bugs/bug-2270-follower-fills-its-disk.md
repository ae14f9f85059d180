# Bug 2270: a follower filled its disk with its own log

**Fixed.** Found by a model that wrote none of the code, as a remainder of bug 2091.

**How it showed.** One node had a smaller disk, and took no events under 128 MiB. Another node died during a backlog. The small one then took the whole log, reached 0 bytes, and stayed there after all was archived, until it was restarted. That was 2 of 2 runs.

**Cause.** A follower that is needed for a commit took events with no lower limit. The checkpoint that would have freed its log queued behind a write that could never succeed. Its room was also judged only four times a second, and a catch-up is faster.

**Fix.** `Replica` asks for the room at each append, and never takes events into the last 32 MiB. That costs no availability, as a follower with a full disk can't acknowledge either.

**Cost.** One `statvfs` for each append message, only while under 1.25 GiB is free.

**Test.** `test_even_then_it_leaves_the_room_for_a_checkpoint` in `tests/log/test_follower_without_room.py`. The finder's script held in 1 of 1 runs on real nodes.
