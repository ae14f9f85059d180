# Breakdowns by any field, over time, and with users

`breakdown --by country` was refused, and nothing could count different users.

## Fields and windows

Further fields are read by the parser of views, so a breakdown and a view can't disagree about a key. A filter is applied after the rules, since
clicks that don't match still use up their user's cap.

Windows could have been one more field of the key, in a single pass. But the top is that of the whole range, and the search among many values
would have had to hold every window of every candidate. So a second pass counts only the listed rows, by *cell*: a window and a row.

## Users

A sketch such as HyperLogLog was out, since the number must be exact. 100 million users take 1.6 GB as hashes of 16 bytes, and a pass may hold 64 MiB.

| Option | |
|---|---|
| 64-bit hashes | Two of 100 million collide in one answer of 4,000. That is not exact. |
| Passes over ranges of hashes, in memory | 25 readings of the archive for 100 million |
| Files on the gateway, one for each first byte of the hash | One reading. Ranges of hashes remain as the way out when 2 GiB don't suffice. |

The first version found different pairs by sorting one word for each in NumPy, so as to need no C. The guess was 15 ns a pair. The three sorts, their gathers
and their fresh memory took over 150 ns, so two small functions in C replaced them: one hashes into slices, and one runs a hash table over a slice.

One core, 6 million events of one partition, 4.7 million users, in CPU-seconds of the jobs alone. DuckDB read the same files with one thread, in turn:

| | Kestrel | DuckDB |
|---|---|---|
| By a field of the user's own | 0.53, 0.54 | 1.00, 0.96 |
| By publisher, with users: sorting | 1.90, 1.87 | 2.07, 2.49 |
| The same: hash tables | 0.69, 0.85 | 2.39, 2.63 |

A third of the first is decompressing `extra`, and a third is parsing it. Only a column for each field would do much better.

## On real nodes

`python -m benchmarks.network scans --events 1e7` counts the CPU time of all three nodes, and checks each answer against DuckDB's. All were equal.
The six cores were shared with other work, at a load average of 42 to 53. Breakdowns run at idle priority, so they took 6 to 28 s, and the nodes'
heartbeats during that time are included:

| | Kestrel | Less an idle cluster's | DuckDB |
|---|---|---|---|
| By country | 2.6, 3.1, 2.6 | 1.6, 1.5, 1.5 | 1.9, 1.8, 1.8 |
| By publisher, with 8.9 million users | 6.3, 5.4, 4.4 | 4.2, 3.5, 3.7 | 5.2, 5.3, 5.3 |
| By country, with users | 5.9, 9.3, 6.5 | 4.9, 6.0, 5.6 | 8.3, 7.6, 8.0 |

So the jobs are 1.8 and 3 times as fast as DuckDB, and a whole cluster 1.2 to 1.7 times, once its idle work is left out. Pairs cross two nodes' loops on
their way to the gateway's worker.

The same command later had eight cores to itself, on a host whose other cores were full. With nothing subtracted, the cluster took 1.8 to 2.2 CPU-s by country, 3.6 to 4.0 by publisher
with users, and 5.9 to 6.7 by country with users. DuckDB took 2.1 to 3.1, 4.7 to 6.6 and 7.2 to 8.4. That is 1.1 to 1.7 times its speed, so the aim of twice is missed.

### Where the rest goes

| By country | Share of the workers' time | By publisher, with users | Share |
|---|---|---|---|
| Parsing `extra` | 36% | Adding up users by cell | 24% |
| Decompressing it | 33% | Hashing users, and finding different pairs | 20% |
| Keys and counts | 15% | Reading the archive twice | 20% |

The 24% were a trap in NumPy. An array that has been unpickled has its own copy of its dtype, `zeros_like` keeps that, and `np.add.at` then takes 52 ns for a value in place of 1.6.
Without it, on eight cores of a Xeon, in CPU-seconds of the whole cluster:

| | Kestrel | DuckDB | Times as fast |
|---|---|---|---|
| By country | 1.84, 1.86, 1.89 | 2.11, 2.15, 2.17 | 1.1 to 1.2 |
| By publisher, with users | 2.38, 2.54, 2.65, from about 3.5 | 4.19, 3.87, 3.90 | 1.5 to 1.8 |
| By country, with users | 5.97, 5.99, 6.09 | 8.37, 7.72, 7.69 | 1.3 to 1.4 |

Three more runs shortly before the release gave 1.1 to 1.4, 1.6 to 1.8, and 1.3 to 1.4 times, with equal answers.

So it is never slower, and twice stays missed. **Decompressing and parsing `extra` alone take more than half of DuckDB's time,** so only a column for each field could reach twice. With users both are done
a second time, since a pair's cell is known only once the top is.

100 million users were not tried: tests reach the same paths with smaller limits.
