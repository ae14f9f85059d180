# Bug 1630: a full log went to and fro

**Found** on 24 machines at 3 million events/s, which is past their capacity: about 35 handovers in two minutes, eight of them of one log between two nodes. Each cost the slow path its fold.

**Cause.** A full leader waits 15 to 25% of its time for a core because of its own load. That is a lasting excess over its followers, so it handed over. The loss took over 5 s to show, so the node was no longer
on trial. Without the log it looked well, and got the log back after 2 s.

**Fix.** For a loss under 30% the trial lasts 30 s, so a node that fails it keeps stating that loss. A stand-in that gets the log again within 30 s of handing it back waits eight times longer.

**What remains.** Such a log still moves up to four times before it rests, and again when the trials are forgotten, after 80 to 320 s.
