# Requests without Python, and beside the loop

**Problem.** Of 7,650 ns for each event, requests and their TLS took 1,680 against a floor of 490, and decoding and packing 454 against 170. All of it ran on the loop that also
leads logs, so idle cores could not help a busy or slow node. The aim was to halve both stages. **That is missed for CPU time, and met for the loop's time where cores are spare.**

## The design

- **The pass calls OpenSSL itself** (`http/native/tls.c`). It is the library that Python's `ssl` has loaded, and `ssl` still makes the handshake. So certificates, the system's
  policy and the record layer are as before, and installing needs no further package or header.
- **The pass decodes,** straight from the decrypted bytes. A usual request then costs no Python call, and its body is never an object. The pass does so only while nothing waits in admission and
  no credit is short, and only up to the window's room. At the first invalid event it takes the body's rows back, and hands the body to Python as before. So rejections, fairness and limits have no second version.
- **A busy loop with cores to spare runs both passes on a thread** (`http/beside.py`), which never takes the interpreter's lock.

## Each change by itself

`experiments/front/turn_costs.py`: real sockets, 1,000 cold sessions, 200 requests a turn. EPYC of family 25 at a load of 70, so the variants ran at once on the same two cores.
Figures are µs of the loop's CPU time for a request, in three runs. The script has none of admission's Python, which 0.6.0 also pays for each request.

| 33 events a request | Read and decode | Pack | Answer |
|---|---|---|---|
| 0.6.0 | 21.1, 19.4, 19.7 | 6.2, 6.2, 5.9 | 15.4, 14.3, 14.3 |
| OpenSSL from C, with the session fetched ahead | 18.6, 16.9, 17.8 | 6.2, 6.2, 6.5 | 14.5, 12.8, 14.0 |
| And decoding in the pass | 16.5, 15.4, 15.9 | 6.7, 6.5, 6.4 | 14.3, 13.0, 13.8 |
| The same, in a slower minute | 17.4, 18.0, 17.6 | 8.5, 9.2, 8.4 | 14.6, 15.0, 14.0 |
| **And beside the loop,** in that minute | 1.9, 1.9, 2.0 | 8.6, 7.6, 8.3 | 0.8, 0.8, 0.9 |
| Plain HTTP on the loop, in that minute | 9.9, 10.1, 10.1 | 7.4, 7.4, 7.5 | 10.8, 10.9, 10.7 |

So OpenSSL from C saves 3.2 µs, of which fetching ahead has 1.3 (alternating turns in one process). Decoding in the pass saves another 1.5 with its dearer packing. The thread takes 29 of the remaining 41 off the loop,
and saves no CPU time.

| Other shapes, all three stages on the loop | 0.6.0 | Now |
|---|---|---|
| Two events a request | 25.3, 24.1, 24.5 | 21.0, 20.5, 20.6 |
| 33 events of 1.2 KB | 167, 148, 166 | 155, 140, 157 |

More than half of the last row is zstd on the unknown fields, whose setting is [a trade with the archive's size](compressing-once.md).

### On a cluster

Three nodes under TLS, with the generator of 0.6.0, 12 to 15 s measured, on reserved cores of the same machine at a load of 40 to 50. Every count was right. Figures are ns an event, and are high because the rates are low.
The control is the commit before this work.

| 100,000 events/s on two cores, side by side and then swapped | Control | Now, on the loop |
|---|---|---|
| Reading, decrypting, decoding, admitting and answering, from stack samples | 1,663; 1,782 | 1,313; 1,370 |
| The nodes' loops | 11,585; 12,344 | 10,911; 11,112 |
| All processes | 15,383; 15,863 | 15,220; 14,372 |
| Python calls a second | 293,000; 303,000 | 250,000; 249,000 |

| 200,000 events/s on five cores, in turn, once each | On the loop | Beside it |
|---|---|---|
| The nodes' loops | 8,067 | 6,115 |
| The nodes, with their threads | 8,621 | 7,950 |
| Freshness p99; median acknowledgement, ms | 267; 57 | 208; 56 |

The second run was 8% cheaper even with its threads, which I put down to noise. So the thread takes about a sixth off the loop. Capacity itself was not timed for this work alone.

Other shapes, as pairs on two cores each, once each and not swapped, with every count right. Figures are µs an event in all processes; freshness p99 in ms. None of these clusters was at its capacity.

| | Control | With this work | 0.6.0, in a quieter minute | All of 0.7.0 so far, beside it |
|---|---|---|---|---|
| 45,000 events/s of 1.2 KB | 39.3; 364 | 37.0; 741 | 34.8; 247 | 36.8; 399 |
| 14,000 events/s, two a request | 86.9; 237 | 82.8; 267 | 68.4; 153 | 73.7; 219 |

So this work saves about 5% in both, which is near what such a pair resolves. **The whole release cost 6 to 8% more than 0.6.0 at these points, so nothing here shows the target of 1.25 times.**
I did not trace that, nor why freshness was worse in all four pairs. The release also folds on all three replicas.

An earlier pair, at a load of 70, gave no result: its 4 s for settling ended before all late events were saved.

With every pass forced onto a thread, `tests/gateway` passed, and so did one history check under TLS (seed 1490, 90 s, 3,000 events/s, five kills, pauses and power cuts).

## Options

### Another TLS library

PyPI has bindings of rustls (`rtls`) and BoringSSL (`utls`). Both are young, and the first calls its server side unfinished. Neither can export a session, so the readers' relay would stay.
I found none of s2n-tls or picotls in current use. Without system calls, µs for a request of 10 KB and its answer, once each:

| | Decrypt, cold; warm | Encrypt, cold; warm |
|---|---|---|
| `ssl`, OpenSSL 3.0 | 14.7; 8.3 | 5.3; 2.0 |
| rustls | 19.9; 13.4 | 2.4; 1.0 |
| BoringSSL | 12.2; 8.4 | 6.0; 2.6 |

I had expected rustls to win by far. Its small state shows in the answer, but its binding copies a request several times. Neither could run without the interpreter.

### Reaching the session

`ssl` doesn't give out its `SSL *`. [An earlier experiment](tls-in-the-node.md#where-that-cost-goes) read it from CPython's private layout. But OpenSSL calls whoever has registered an index of
extra data for each new `SSL`, and that is public. After the handshake, the session gets a BIO that reads the pass's buffer in place. The tests pass on Python 3.11 with OpenSSL 3.0, and on 3.14 with 3.6.

A Python that hides OpenSSL's symbols, as static builds may, keeps the old way through memory buffers. Its records are then opened and sealed on the loop. The tests force that case; no such build was tried.

### Sharing sockets with a thread

| Design | |
|---|---|
| A thread that polls by itself | Every flag of a connection becomes a race, such as a lost edge between "answered" and "more input came". Not built. |
| The loop waits while several threads share a pass | It would wait for the slowest core, which is what a slow machine has. Not built. |
| A Python thread | It needs the lock at both ends, and may wait 5 ms each time. Not built. |
| **The loop lends sockets to a native thread for one pass: kept** | A socket whose request is in hand was already left alone. Only closing it must wait for the thread. |

A new thread for each pass needs no queue, and its cost is in the 1.9 and 0.8 µs above. The loop uses one if it runs over 15% of the time, waits for a core less than a quarter as long as it runs,
and the pass has 16 sockets. Those three numbers are judgement, and were not tuned.

### Handshakes

| ms, medians of 60 | Client | Node |
|---|---|---|
| A client that prefers P-384, as this machine's do | 3.09 | 2.75 |
| Resumed | 2.67 | 2.72 |
| **Asked for P-256** | 1.76 | 0.55 |
| Asked, and resumed | 1.45 | 0.53 |

**Resumption saves a node nothing,** since TLS 1.3 still exchanges keys. So nodes don't share ticket keys. But only a *queue* of over 16 was asked for P-256, and senders that leave a slow gateway come one by one.
Now 16 within three seconds are a crowd too. Clients that prefer X25519 or P-256 are never asked, and gain nothing.

My first version would have shut out for good a fleet that has only P-384, since its retries kept the rate up. My second stopped asking after one failure. [Now none fails](bugs/bug-1582-client-without-p256.md).

### Left

| Lever | Why |
|---|---|
| AES-128 first | The cipher is about 4 µs of a request, so it would save under 1. It would also override the system's ranking. |
| Fetching the cipher's state ahead | Its misses are about 2 µs, but only private layouts lead to it. |
| Packing in the decoder | Six logs' tables of repeated values would not stay in the second cache beside the kernel's code. Warm packing takes 5.3 µs, so 1 to 3 could be had. Not built. |
| Packing on the thread | It is now three quarters of what a request costs the loop. It depends on credit and layout at the turn's end, and builds Python objects. **This is the next lever.** |

## What limits it

In a profile of the script, the kernel has 43% of the time, the decoder and packing 27%, OpenSSL 21%, and the C library 8%. On loopback the kernel's share includes delivering each answer to its sender.
Plain HTTP costs 70% of TLS, so no TLS library could have halved this stage.

## Mistakes on the way

- My first tests of "native TLS" ran the fallback: their handshake needed a third flight, and `ssl` finished it silently. They now assert which way a session takes.
- Packing of 1.2 KB events seemed three times slower than in 0.6.0. The script had given the old router a level that compresses nothing apart.
