# Tracking links: a collector at the edge

**Problem.** The manual counted pixels through 102 lines of nginx and syslog-ng. Its links weren't signed: 99 made-up clicks and a `HEAD` added 40.00 USD to a period that was
already invoiced. A click got a GIF and no redirect. The aim for its replacement was 10,000 hits a second on one core, with a p99 under 20 ms, each synced before its answer.

## Checking a ticket

That aim leaves 100 µs for a whole hit. CPU time for one ticket, on a machine with a load of about 80 on 32 cores:

| Option | µs |
|---|---|
| PyJWT's `jwt.decode` | 105 |
| PyJWT's `PyJWS.decode`, which checks no claim | 68 |
| joserfc's `deserialize_compact`, which needs `cryptography` | 28 |
| PyJWT's HS256, its Base64, and msgspec for the claims (chosen) | 8 |

PyJWT reads each distinct header once. The signature is compared first, as text, so nothing that a stranger wrote is parsed, and a signature has one spelling.
The claims are kept as written, since a price that passed through a float could lose digits.

## The server

llhttp parses, through httptools. The gateway's server is built around tokens, routes and overload, and aiohttp's was not measured: with the ticket, the queue and the sender, little of the 100 µs was left.
At the limit on connections the quietest one is closed. Refusing new ones would let 16,000 idle connections lock every visitor out.

Each worker is a forked process with its own socket on the one port, and its own queue. So they share no lock. A run with fewer workers also sends the folders that it finds beyond its own.
If the supervisor is killed, its workers end at once, so that the next start finds the port and the queues free.

Two flags are for running behind a proxy, and both are off because they are unsafe elsewhere: `--plaintext` shows tickets to the network, and `--trust-proxy` believes a
header that any client can write. This entry has no figure for what TLS costs the collector.

## Speed

One worker on one core, which also sends the events on. wrk kept 64 connections busy for 4 s, with a new ticket for each hit, on an idle machine of 32 cores. Three runs each, in turn:

| Version | Hits a second | Median | p99 | nginx, writing its log |
|---|---|---|---|---|
| Each ticket checked as its request is read | 10,400 to 11,600 | 4.9 to 5.2 ms | 91 to 116 ms | 56,000 to 71,000 |
| The tickets of one turn of the loop checked together | 12,400 to 13,400 | 4.1 to 4.4 ms | 97 to 116 ms | 62,000 to 80,000 |
| The same, timed again beside the next | 11,000 to 13,300 | 4.1 to 5.6 ms | 91 to 215 ms | 56,000 to 76,000 |
| And aiohttp imported before the first hit (chosen) | 12,200 to 14,000 | 4.2 to 4.4 ms | 7.7 to 10.0 ms | 72,000 to 74,000 |

- The client imports aiohttp at its first request, which held up the loop once. That alone made the p99 of a short run.
- With a load of 40 to 50, the first version answered 6,500 to 8,100 hits per CPU-second, and nginx 48,000 to 58,000.
- Alone, a hit's ticket and event take 20 µs, and the profile of the whole was flat. That suggested cold caches between system calls, and checking tickets together did gain a fifth.
- Collecting garbage less often gained nothing: 72 and 85 µs of user time, against 65 and 83.
- Hits that arrive during a sync share the next one. Their writes are not joined, since the profile gave those about 1%.

### A second look, for margin

On a Xeon, two runs of six had missed the aim. Where a worker's time went, at about 70 µs of CPU time for a hit:

| Stage | Measured |
|---|---|
| Checking the ticket and making the event | 20 µs. Alone, with warm caches, it takes 13. |
| Writing its line to the queue | 5 µs |
| Reading the queue back, to send it | 1.5 µs, and at most 1.5 ms at once |
| The kernel, in all stages | 18% of the CPU time |
| Collecting garbage | Under 1 ms in 2 s. I had guessed that full collections made the p99, but none ran. |
| Waiting for the disk | Two syncs for every 32 hits, of 0.3 ms each and up to 9.5 ms. The core was idle for a sixth of the time. |

No function had over a tenth of the Python samples. But the second of those syncs was the queue's folder, which changes only with a new file, about 20 times a second.
It is now synced only then, for every sender with a disk queue. Both versions and nginx ran in turn on one core, for 4 s each, with the counts checked. Other work kept the host and its disk busy:

| Connections | Before: hits a second; p99 in ms | After | nginx |
|---|---|---|---|
| 64 | 11,900; 12.3 | 12,500; 10.3 | 96,500; 1.1 |
| 64 | 12,100; 9.6 | 13,500; 9.3 | 87,300; 1.2 |
| 64 | 13,200; 9.2 | 15,000; 8.4 | 91,000; 1.2 |
| 128 | 12,500; 105 | 15,700; 15.2 | 96,800; 2.1 |
| 128 | 15,600; 15.0 | 16,500; 14.1 | 96,500; 2.2 |
| 128 | 13,700; 19.4 | 16,900; 13.0 | 86,600; 2.3 |

That gains 14% on average, and all six runs meet the aim. wrk sends a hit as soon as the last is answered, so the median is the connections divided by the rate, and the p99 about twice that.
A disk that stalls still shows in the p99, since each answer waits for a sync. What is left is the interpreter, with 62% of the CPU time.

## Failures

- A sync that hangs would hold every click. After 2 s the waiting hits are answered as not queued, so visitors still reach the advertiser.
- `/healthz` stays 200 while the queue is full. In an outage all collectors fill at once, and a balancer that dropped them all would break every ad's link.
- **The first run with a cluster down for ten minutes failed: the count never became whole.** In the next, another test's cluster took the stopped one's ports, and refused the token.
  The client's sender takes that as final, which suits a program that can report it. The first run's logs were not kept, but it had the same flaw in its choice of ports.
  No event had left the queue, but sending needed a restart. The collector now treats a refused token as an outage.
  With that, and ports of its own, a run of 605 s marked 36,760 hits as queued. All were counted within about 3 s of the cluster's return.
  Once the folder was synced less often, another such run counted all of its 46,255.
- **Power cuts.** The queue lay on an ext4 image that drops all unsynced writes, and lost power 12 times under eight connections, five of them while the cluster was stopped.
  The number of workers changed at each start. All 10,565 hits that were marked as queued were counted. One torn line, of a hit without the mark, went to the rejects.

### Is the rarer sync of the folder safe?

A model that had written none of the code tried to break it, and could not. It found one older fault, [bug 1930](bugs/bug-1930-a-shared-folder-left-unsynced.md), which is fixed.

| How a folder changes | Why a marked hit is safe |
|---|---|
| A new file, also a copy for a retry | The folder is noted before the file is made, under the lock that a sync takes to collect its paths. So no thread can come between them. |
| A failed or interrupted sync | All its paths, with the folder, go into the next one. |
| A deletion | It may now stay unsynced for longer. A file that comes back repeats events, which count once. A copy is synced before its source goes. |
| A rename | The queue makes none. Kept events, which do, have a folder of their own. |
| A queue that is opened again | Its first sync includes the folder. The collector syncs old files and their folders before it takes a hit for a repeat. |
| Several workers | Each has its own folders. The one above them was bug 1930. |

**Power cuts,** on the ext4 image of `checks/history/disks.py`, under eight connections, with one to three workers. The cluster was stopped for five of 12 cuts, or three of 4.

| Version | Cuts | Marked as queued | Lost |
|---|---|---|---|
| The rarer sync | 12 | 12,687 | 0 |
| With the fix of bug 1930 | 12 | 10,777 | 0 |
| Control: no sync at all | 4 | 3,103 | 2,515 |
| Control: the queue syncs no folder | 4 | 2,870 | 0 |

The last row shows that **power cuts on ext4 can't judge this change,** since its sync of a new file also saves the file's name. fsync(2) doesn't promise that.

**The order of system calls** can. strace recorded three starts, with 2, 3 and 1 workers and no cluster, each ended by a kill. A script replayed the record against a disk on which
a sync keeps only what was there when it began, and a deletion lasts at once. At each marked answer and each deletion, the event had to be in a synced file with synced names all the way up.

| Version | Marked answers | Too early | Events deleted too early |
|---|---|---|---|
| The rarer sync | 11,042 | 7, all bug 1930 | 0 |
| The same, with EIO from 565 syncs, 21 of them of folders | 10,424 | 0 | 0 |
| With the fix, two runs | 51,762 | 0 | 0 |
| The same, with EIO from 1,320 syncs, 43 of them of folders | 22,642 | 0 | 0 |
| Control: the files' folders are never synced | 10,457 | 10,457 | 9,734 |

Eight threads also called `put` 3,000 times on a modelled disk, with a new file every few events, a reopened queue, and one sync in 20 failing. All 2,256 calls that returned had their event on that disk.

Not tried: other file systems, a disk that drops a file's pages when its sync fails, and `consume`, whose queue is the same code.

## What a second model found

It had written none of the code.

- A click was lost after a speculation rule's prefetch: [bug 1450](bugs/bug-1450-click-on-a-prefetched-link.md).
- Repeats of one link could fill the queue, or overtake its first use: [repeated links](repeated-links.md).
- While a sync took over 2 s, the hits that waited for the next one were answered and then dropped, though the disk might be back a moment later. A worker now keeps 20,000 of them.
  Their answers still lack the mark.

Nothing limits a visitor's rate. A disk that blocks `write`, and not only `fsync`, blocks its worker.
