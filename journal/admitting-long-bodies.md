# Long bodies, dead partitions and deadlines

**Problem.** A model that tested availability found three overloads that did not end.

| Bug | How it showed | Cause |
|---|---|---|
| 378 | With one partition of six dead, the others got 37% of their events. | Every mixed request waited 2.5 s for a leader, however long that had been gone. |
| 379 | A backlog in bodies of 1.8 MB never drained. | A gateway took 256 MiB of them, and went on writing those whose senders had given up. |
| 380 | After a spike in bodies of 300 KB, a cluster saved a twentieth of what it could. | They were read before they were refused, and their window shrank with throughput, to one body. |

## The design

- **A body over 64 KiB is admitted by its head** (`ingest/bulk.py`). It waits unread, lightest sender first, for at most 0.5 s. Its place
  lasts until it is saved, unless its sender is the slow one.
- **The window for such bodies** is what the cluster saves in 0.15 s, or in 0.3 s with CPU to spare. It is never below 1.5 MiB and two bodies, or one body while
  smaller requests wait. Above that floor it still follows throughput.
- **A refusal needs no parser** if the head repeats the connection's last. The kernel drops the body uncopied.
- **In overload, work ends for a sender that has left,** before decoding and between pieces.
- **A partition that has answered nothing for 2.5 s is silent** (`ingest/dispatch.py`). Its events are refused at once. One batch at a time
  probes it, and waits 0.3 s at most.
- **Events beyond a partition's credit are divided by advertiser** (`ingest/neighbours.py`). If one dominates, the others' still go.
- **`?wait=`** answers with what is known by then (`ingest/deadlines.py`).

All of it is in the gateway and by log, so no message between nodes changed. These went: the parser's line for bulk with its two signals,
the share of the window for bulk, the rule of one large body while events are shed, the carrying of waits from one request to the next, and
the refusal of a flooding address's first write.

## The model

`tests/simulator/crowd.py` runs the production `Ingest` against senders that time out after 3 s, and repeat a refused body after 0.1 s. It counts
only what a waiting sender hears. It has no HTTP server, so 0.4.0 ran without its parser's line. The shares of capacity, when saving takes the gateway's core:

| Bodies | 0.4.0 | Now |
|---|---|---|
| 200 bytes; 10 KB; 60 KB | 99%; 93%; 90% | Over 100%; 89%; 87% |
| 300 KB | 70% | 91% |
| 1.8 MB | 48% | 93% |
| 16 MiB | 70% | 84% in the same short run, where one body is 14%. The test runs longer. |

Those are from before the last tuning. The test demands 85% of each, and a recovery within 2 s. Repeating whole bodies or only the listed events made little
difference. My first costs made reading a sixteenth of saving, and 0.4.0 then reached 47%, 29% and 42%. I halved that cost, to be nearer a real node's.
**Not in the test:** a gateway without partitions, whose own core is the limit, reaches only 57 to 80% with bodies of 10 KB, and 0.4.0 65%. There a refusal
costs a tenth of serving.

## On real nodes

`python -m benchmarks.backlog --cores 1`, old and new at the same time on different cores of a busy machine. Thousands saved a second, with every count right:

| Bodies | With few senders | A crowd, 0.4.0 | A crowd, now |
|---|---|---|---|
| 280 KB, 1,000 senders | 227, 303 | 21, 19, 21 | 282, 150, 297 |
| 1.8 MB, 300 senders | 269 | 8, 17, 7 | 197, 272, 280 |
| 9 KB, 3,000 senders | | 257 | 249 |

A light sender was served normally again within 0.4 s of the crowd's end. Each change by itself:

| Change | Gain |
|---|---|
| Admission by the head, with a floor | From 21 to 119, once |
| Refusals without the parser | From 119 to 231, once. Refusing had taken a third of the core. |
| A floor of 1.5 MiB in place of 3 | In bug 380's script: 166 against 142, and 60,000 events refused for credit against a million |
| No linger while long bodies wait and nothing is in flight | In the model: from 83% to 93% |

| The tester's script | Result |
|---|---|
| 378 | Held three times. The healthy partitions got 100%, 100% and 99.8%, and the median answer took 0.04 s. |
| 379 | Held three times. The backlog drained in 27, 26 and 29 s, at 820,000 to 880,000 events/s. |
| 380 | **Still fails here.** It saved 141,000 a second, against 12,000 in a shorter run of 0.4.0, but 30% of the senders were behind after 80 s. |

That script needs 280,000 a second of one core. With 30 senders and almost no refusal, this core saved 190,000, and failed it too. At a third of the script's
rates, all caught up in 4 s, and in 14 s with 0.4.0. It should be run on a faster core.

### Under TLS the target is missed

This was [redesigned later](overload-under-tls.md).

A refused body must still be decrypted, at about a tenth of the cost of saving it. With 600 senders of 280 KB, where 30 saved 130, 184 and 221:

| | Saved | Refusals a second |
|---|---|---|
| At first | 85, 26 | 760 to 850 |
| Fewer copies and exceptions | 87, 117, 70, 116 | 780 to 850 |
| **Also left unread for 0.7 s after a refusal: kept** | 42, 204, 238, 114, 114 | 510 to 630 |

Closing every refused connection would bound the cost, since handshakes have a bounded share. But health checks and new readers would then queue behind
the crowd. So a connection is closed only if over 4 MiB are left.

## Wrong guesses

- A window of 0.45 s for long bodies made leaders cut their credit, and a tenth of a light sender's requests failed.
- A shorter memory of the CPU's load, to stop a spike sooner, made the window swing: 57% against 80% in the model.
- Prompt refusals brought back the first cause of [bug 272](bugs/bug-272-dead-partition-raises-patience.md), since the client took any quick 429 for overload. It now looks at
  whether the request was held and refused whole.
- Under TLS, a connection stayed in the senders' batch while its body was dropped. A record that was exactly one request was then carried out.

## Left to do

- The client could send fresh events with `?wait=`, which would end bug 272. The wait must grow with the usual answer's, or an overload would
  write everything twice. Gateways of 0.4.0 reject the parameter. `Leaderless` in `client/resting.py` can then go.
- `consume` still holds a Kafka partition until all of a request is saved.
- The limit on parsed requests and the narrow gate remain, for crowds of new connections.
- The history check passed seed 11205 once. Seed 11301 failed on refusals of long reads after 1.08 s, and on handshakes that were since mended. 11201 was not run.
