# Senders as witnesses: bugs 12, 566 and 1001

## The problem

A cluster can go back: by a restore, `trust-disks`, `--accept-loss`, or disks from snapshots. Nobody then sent the lost events again.
After a restore, `consume` counted 200 of Kafka's 300 clicks at a lag of 0. And if all disks and the metadata store go back together, the
cluster's state equals that after a power cut, so nothing in it can notice. Only the senders still know that the log went on.

## What was built

Each answer has a signed mark, with a position for each log of the gateway's turn. Senders keep acknowledged events in spans, each with its
highest marks, and ask the cluster about those. [The manual](../docs/marks.md) has the rules.

### Pauses in place of terms

The plan was Kafka's KIP-320: a term and a position for each log. On paper, that misses the most orderly case. Stop a cluster cleanly, take
snapshots, run it, and put them back. No position is skipped, and the next takeover opens *the same term* as the lost history did. Once new
events pass the mark's position, the mark looks sound. A route also holds only the present term's start.

Log time does differ between the two histories. So the timeline records each place where it rose by a second or more, and a mark has a time. A mark
from before such a pause can't name a position after it. That needs no margin, since log time never falls: a wrong clock can hide a loss, and can't
invent one. The mark's *run* is 16 bits of the last pause's time. It keeps a sender from replacing an old mark with a higher one of the other history.

**Wrong guess.** I took the pause to come with the restart. But after a stop of over ten minutes, log time is now held back until a client confirms it, and positions are
used meanwhile. So the leader also compares the mark's run with the one that its log has at that position.

`test_snapshots_of_all_disks_are_exposed_by_a_sender[of stopped ones]` is that case, with 2,000 new events over the lost positions.

### Only what was lost is sent again

The plan had senders resend all that they keep. For 3,000 queues of 1 GiB that is 3 TB of late duplicates, even after a loss of one second.
Marks by span cost little more, and resend the loss and at most one span. In the client's test, a loss of 200 events has at most 260 sent again.
`consume` keeps its spans in 4,000 bytes of commit metadata, and joins the older ones. With one log, it goes back at most about twice as far as needed.

**Wrong guess.** The first version dropped a span's oldest marks to fit, while there were still four spans. On a quiet cluster with 40 logs, each mark is
the only witness of its log, so a rewind could fall short. It now joins spans down to one first.

### Verdicts need no signature, and alarms do

A restored cluster may have a new secret, and its senders need an answer all the same. A false `lost` harms only the one who asked.

**Found by the simulator.** Its oracle now judges every acknowledgement as a mark. In 4 of the first 58 seeds of `--going-back`, an accepted loss raised the alarm.
After a stripe's loss, the home adds a range to `Timeline.lost` only to end readers' cursors. I had told those from skips by their length, but one that holds a skip
is as long. They are now told by their overlap with the skip before. A fifth seed was the oracle's fault: it judged before a round had gathered the stripes.

### The hold

I first planned a record in the partition's log. It would vanish if that log went back again, so the hold is a document in the metadata store,
shared with restores. It is placed before the sender gets its verdict, since the sender then forgets the mark.

## Cost

Measured on a shared machine of 32 cores with a load average of 50 to 70, in CPU time, beside release 0.6.0, three times each in turn.

**The gateway.** `benchmarks/marks.py`: one turn of 1,000 requests, from the leaders' results to the bytes to write.

| Logs | 0.6.0, µs | With marks, µs | An answer, with its head: 339 bytes before |
|---|---|---|---|
| 1 | 167, 160, 142 | 215, 201, 222 | 416 |
| 4 | 140, 141, 255 | 242, 225, 235 | 452 |
| 8 | 148, 153, 158 | 266, 233, 239 | 502 |
| 40 | 213, 287, 176 | 308, 370, 326 | 886 |

That is about 0.1 µs a request, or 0.2% of a core at 20 turns a second. An earlier series at the same load had up to 417 µs for 40 logs. Much of it is that
answers can no longer be cached across turns. Writing and encrypting the longer answers was not measured.

**The bytes are a miss for many logs:** 65, and 12 for each log. On a young cluster of 40 partitions, with small positions, a mark had 362 characters.
The answer still fits one packet, and is half of a request of seven events.

| To make it shorter | Why not |
|---|---|
| Name only the request's own logs | On paper: a signature and an encoding for each request, about 8 ms a turn. |
| Name a few logs, chosen in turn | A short loss in one log could go unnoticed. |
| Only a time, and a set of logs | A stripe's time stands still between rounds, so the edge of a loss is unclear. Every power cut would have spans sent again, or a loss would be missed. |
| Varints in place of MessagePack | On paper: a quarter shorter, but a loop in Python, and harder for other senders to read. |

**The client.** 200,000 events of about 270 bytes through `offer`, to 40 partitions, in µs of the process's CPU for each event:

| | 0.6.0 | Now |
|---|---|---|
| In memory | 9.4, 8.1, 8.6 | 9.9, 8.2, 9.1 |
| With a queue | 17.1, 14.9, 14.6 | 18.8, 16.6, 16.9 |

`offer` and `put` do no more than before. A queue writes each event a second time, without a sync. Moving the batch's file would save that, but a
batch of 50 ms may hold seven events, and 1 GiB would be half a million files.

**Checks.** A sender asks every 7.5 to 15 s. A gateway sends each leader at most four questions a second, however many senders ask. This was not run with 3,000 senders.

## The tests that were replaced

`tests/known_bugs/test_012_nothing_remembers_a_commit.py` demanded that a takeover wait, in the very states that a power cut and a dead leader leave.
`tests/timeline/test_marks.py` runs the same takeovers, and demands that the lost record's mark is found lost, and the last surviving one's is not.
`tests/node/test_marks.py` does it with real nodes, through to the counts, the held invoice and its release. No hypervisor was used.

## Given up

If every sender has forgotten too, the two histories leave the same bytes everywhere, and no program can tell them apart.
