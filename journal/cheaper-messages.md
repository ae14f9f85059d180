# Cheaper messages, and the ledger at the release

**Problem.** Three nodes on three cores carry about 1.25 times what 0.6.0 does under TLS, and the target is 1.4. On [24 machines](where-the-time-goes.md), the cost follows peers and messages.

**Result. These changes don't close that gap.** A small message between nodes costs 16 to 21% less. That makes the loops of 20 nodes about 3% lighter, and those of three busy nodes about 1%, which is within the error.
No format or protocol has changed. The ratio of the capacities was not timed here.

All figures are from a virtual Xeon with 32 cores, Python 3.11.7 without PGO, and OpenSSL 3.0. Other work shared it, with a load average of 19 to 44. So only figures from the same run compare.

## Where the time goes

### Three nodes on three cores

`python -m benchmarks.ledger --capacity RATE`, in ns an event. The first run is `7432c191` for 30 s, with a seventh of the cores idle. The second has the changes, and lasts 90 s with two closings.
**The rates differ, so the columns show no gain.** Streams are slowed at the higher one, and fixed costs are shared by more events.

| Stage | Before, 360,000/s | After, 480,000/s | Floor† | The largest parts, after |
|---|---|---|---|---|
| Reading and answering requests | 748 | 837 | 400 | Reading, decrypting and decoding 366; encrypting and sending 284 |
| Packing | 237 | 274 | 170 | |
| Messages between nodes | 777 | 669 | 140 | Encrypting 179, decrypting 141, the kernel's send 112, frames 80, encoding 70 |
| The log's protocol, and the event loop | 594 | 425 | 10 | The bare loop with its reads 147 |
| Writing the log | 170 | 150 | 95 | |
| Live folds | 915 | 916 | 200 | Unpacking 246, ids 205, tallies 100, hashing 65, rules 56 |
| Steps | 944 | 1,080 | 300 | |
| Files, and the nodes' other threads | 655 | 450 | 70 | Gathering huge pages 52 |
| Streams | 1,683 | 929 | 310 | The relay's pass 193 |
| Queries | 145 | 129 | 50 | |
| Control and timers | 207 | 153 | 20 | |
| Other workers | 16 | 57 | 50 | |
| **All** | **7,090** | **6,068** | **1,815** | |
| Freshness p99, s | 0.46 | **1.36: not carried** | | All was saved in both |

† Estimates for an EPYC of family 26, which is faster than this machine.

A run at 400,000 for 90 s was carried, with a p99 of 0.44 s and every count right. It alternated between the old and the new code, as described below. 0.6.0 did not run beside any of these.

### Twenty nodes

`python -m benchmarks.homes --nodes 20 --over 6 --tls --rate 100000`, with 1,000 streams, before the changes. The loops were 17 to 27% busy. The cluster sent 8,600 messages a second.

| | Share of the nodes' loops, % |
|---|---|
| Folding, with its fixed cost for each entry | 12 |
| Sending messages: frames, the cipher and the kernel's write | 9 |
| Receiving them, up to their handlers | About 9 |
| The bare loop: waking, and reading | 8 |
| Gateways' turns; their answers | 8; 4 |
| Answering fetches; the relay | 5; 4 |
| Leaders' writes; replicas' polls | 5; 5 |
| **The probes of lost time,** 177 a second in each node | 3.4, without their wake-ups |

The rows overlap where a job sends messages. Of sending and receiving, about 7 points were Python around the cipher and the system calls.

## A way to see 1%

Two clusters side by side resolve about 3%, which is more than any lever here gains. In `experiments/alternating`, each process of one cluster draws the old or the new code anew every 0.2 s, and notes its loop's CPU time.
A regression then takes out each process's level and each moment's. With 20 nodes and 80 s, the standard error is 0.3%.
It sees only what a process saves itself. So it misses the packets that a sender spares its peer.

## The changes

By themselves, in µs for both ends of one message on cold caches (`experiments/tls/peer_messages.py`, with peers of level 7). The old and the new code ran at once on one core, twice.

| Change | By itself | |
|---|---|---|
| 1. **A large frame's header leaves with its body.** Above 32 KiB it had a record, a system call and a packet of its own. A write now also fits into one of the peer's reads. | 50 KB: 178 to 171, and 135 to 129. 150 KB: 349 to 338, and 265 to 254. 300 KB: 0 to 2%. | Kept |
| 2. **Up to five fewer calls for a message.** A connection knows whether its peer is of an earlier level, and hands messages straight on. | 100 bytes: from 6% worse to 8% better in six pairs, and 3% better in the median | Kept |
| 3. A read that is one whole frame takes a short way, in Python | 4 to 8% of a small message, in one process that drew the variant for each | Replaced by the next |
| 4. **That way, and making headers, in 52 lines of C** | 10 to 19% in that process, by a prototype that also left out four calls | Kept |
| 5. A stripe places its decoded events without `copy` | That call had 0.4% of the loops of 20 nodes. Not timed after. | Kept |

| Changes 1, 2 and 4 together; bytes | 100 | 3,000 | 20,000 | 50,000 | 150,000 | 300,000 | 1,000,000 |
|---|---|---|---|---|---|---|---|
| Before | 94; 96 | 87; 84 | 114; 104 | 133; 178 | 338; 337 | 573; 565 | 1,756; 1,567 |
| After | 74; 79 | 73; 68 | 92; 86 | 139; 163 | 318; 325 | 560; 569 | 1,765; 1,631 |

**The largest messages gain nothing, or lose up to 4%.** I put that down to the checksum, which this C computes with SSE2, and the library with AVX-512. A second way to write headers was not worth that.

In running clusters, as a change in the loops' CPU time, with its standard error:

| | 20 nodes | Their serving processes | Three nodes at 400,000/s |
|---|---|---|---|
| Changes 1 to 3 | -1.2% ± 0.3 | -2.0% ± 0.5 | -0.3% ± 1.0 |
| Changes 1 and 2, and a prototype of 4 | -3.3% ± 0.3 | -2.4% ± 0.5 | -1.1% ± 1.0 |
| **The code that was kept,** in another run | **-3.4% ± 0.3** | **-2.3% ± 0.4** | |
| Probes of lost time every 20 ms, in place of 4. **A bound only.** | -4.5% ± 0.3 | +0.1% ± 0.4, though they have none | +0.4% ± 0.8 |

Three serving processes were too few to judge: the probes, which they don't have, seemed to save them 4%.
Five of the simulator's fingerprints stayed the same. A rolling upgrade from 0.6.0 under traffic passed.

## What failed, and wrong guesses

- **I expected Python's short way to gain nearly as much as C's.** It gained a third. Each message calls `struct` and `xxhash` twice at each end, and I suspect that their code has left the caches.
- **Two variants must not take strict turns on one connection.** Every second message was about 5% cheaper whatever its code, probably because TCP acknowledges every other packet. I noticed when two calls seemed to cost 8 µs. The variants are drawn at random since.
- **Reading a step's column through before reordering it** gained nothing: 7.2 and 8.5 ns for 16 bytes, against 6.6 and 6.2. Reordering is a tenth of a step.

| Not built | At most, of three cores | Why not |
|---|---|---|
| Unpacking no text that a fold doesn't use | 0.7%† | A column has no length, so it must still be read through |
| Keeping OpenSSL's buffers for each session | 1.5%† | 34 KB for each connection, which would be out of the caches |
| Sealing into the bytes that are sent, and not clearing a frame's body | 0.6%† | |
| Returning no memory while a busy node still grows | 0.6%† | It would undo the fix of [bug 1752](bugs/bug-1752-busy-node-keeps-a-burst.md) |
| Rarer probes | Nothing that shows; 4.5% of the loops of 20 nodes | They decide handovers, so that needs [the runs on slow machines](lost-time.md) again |

† Estimates from the profile.

## Attempts to break it

A model that wrote none of it found no fault in `7cc028cb`.

| Tried | Result |
|---|---|
| Reading the C for bounds, overflow and reference counts | A length is compared with the read before any byte of the body is hashed. The buffer is released on every path. |
| 30,000 streams of split, joined, nested, truncated, damaged and oversize frames, with the address and undefined-behaviour sanitizers | The same frames and errors as without the short way. `tests/net/test_frame_cuts.py` runs 1,000 of them. |
| In that build: every size below 2,200 bytes and three larger ones, unaligned reads, and 250,000 calls with wrong arguments | Headers equal those of `struct` and `xxhash`. No report from the sanitizers. |
| 200,000 calls on one buffer | Its reference count and that of `None` were unchanged. |
| The history check on three nodes, with large events, kills, pauses and slow machines: an upgrade from 0.6.0 in plain (seed 1910) and under TLS (1911), and TLS alone (1912) | Every promise held. These nodes also had an unreleased change to handovers. |

## What stands in the way

- **The profile is flat.** Going from 1.25 to 1.4 takes 11% off an event. The largest function of a node has 6%, and it reads, decrypts and decodes in native code. The levers in the last table add up to about 3%.
- **The cores compute.** Of all three at 360,000, the interpreter had 29%, the kernel 17%, Kestrel's C 15%, libc 9% and OpenSSL 7%, and 14% were idle. No function of Kestrel's C had over 2.7%.
- **What is larger was ruled out:** a TLS record layer of our own, no warm standby, or another interpreter. A standby that takes its leader's keys would gain 3%, and needs a new message.
- **Freshness fails before saving does.** At 480,000 every event was saved, but the slowest 1% of acknowledgements took 0.94 s. [Earlier runs](cheaper-loops.md#what-stands-in-the-way) put those at the closings. I did not trace this one.
- **On many nodes, the number of messages is what counts.** Of 8,600 a second, 2,500 carry gateways' turns, 1,900 their results, 1,900 the logs and 1,100 updates of streams. Each wakes a process with cold caches. Only another protocol would send fewer.
