# One reader for each kind of value

Three rounds had mended loaders case by case, and testers found eleven more misreadings (bugs 2060 to 2070). Most had one of two causes: a format read a value
in its own way, or a value's reading depended on its neighbours.

| Value | Its one reader | Used by |
|---|---|---|
| Amount | `amounts.plain` | Events, rates, budgets and credits |
| Time | `TimeFormat` | Events, and dates in tables of rates that are not ISO |
| Bytes and addresses | `values.field_text`, `values.numbered_address` | Parquet, Avro, Protobuf and block lists |
| Name | `cleaning.reject_rewritten` | Every compared field, rates and block lists |

## What 1.250 means

| Option | Result |
|---|---|
| Let the column prove a mark, as 0.7.0 did | One `2,50` from another partner multiplies its neighbours. |
| Always require `--decimal` | It is the simplest, but refuses an ordinary file with prices of 0.5 and 1.125. |
| **Let the whole column only confirm the value's own mark** | Other rows decide between taken and refused, and never between two values. `2,500` beside `0.5` needs the flag. |

Budgets are the other way round, since they have no third place: other amounts may confirm that `5,000` is grouped, but only the flag makes it five.
The first version always refused it, which turned away an ordinary American sheet in the check below.

## Which row counted

The log is asked twice: up to the start of the run, to count repeats of earlier events, and up to its present end. The second question first raised the cluster's
CPU time for an import by about half. A good part of that was `numpy.unique`, which hashes in NumPy 2.4 and took 1.2 to 1.4 µs for each id, against 0.01 for a sort.

For `consume`, these were weighed but not built. Comparing within the process can't see other consumers, the API or its own earlier runs. Holding each commit for a
look-up would read the dedup window's five minutes again every second. So it looks up in the background, for at most a twentieth of the time, and tallies what it skips.

## Bad bytes

Files were decoded leniently, and then searched for the damage in four places. They are now decoded strictly in one call, or with `--replace-bad-bytes` leniently in one.
A topic can't stop for one producer's byte, so there a bad byte becomes half a surrogate pair, which the API's own rule already covers.

## Files as people save them

Six samples were rewritten in 318 ways: events as CSV and NDJSON, rates with budgets, and lists of publishers, agents and addresses. No amount, time or name was misread.
A Markdown fence or a row `Total` in a list becomes one more entry. Each refusal named its cause. The nearest to ordinary files were dates with the day or month
first, `2,500` in events, and a decomposed accent in JSON, and each named its flag.

## Size

The aim was that `loading/` should not grow beyond 5,826 lines. **It was missed: it has 6,132.** The fixes of 2060 to 2070 left it at 6,007. Deleting the second gate, the second
reader of paths and the search for garbled names then paid for three more fixes and brought it to 5,975. The rest is mostly the consumer's look-up. What else could go
either saves time, as the batch readers of Avro and ISO times do, or keeps stored digests valid. Moving files elsewhere would have met only the letter.

## Speed

0.7.0's command and this one ran in turn, three times each. The machine's 32 cores had a load of 40 to 120, so wall times say little.

An import of 500,000 events for 200 advertisers, with a sum, into one local cluster of this release. In seconds:

| File | Wall, 0.7.0 | Wall, now | Command's CPU, 0.7.0 | Now | Cluster's CPU, 0.7.0 | Now |
|---|---|---|---|---|---|---|
| CSV | 17.7, 15.4, 7.6 | 16.1, 12.8, 6.4 | 4.8, 4.6, 4.8 | 5.3, 5.4, 6.2 | 10.8, 8.6, 7.2 | 13.3, 10.2, 7.9 |
| NDJSON | 5.9, 7.2, 8.1 | 6.4, 9.9, 9.7 | 5.1, 4.7, 5.2 | 5.7, 5.8, 6.5 | 5.7, 7.6, 7.7 | 7.3, 11.9, 10.4 |
| CSV with `--tz` | 7.5, 6.9, 7.7 | 10.5, 10.7, 9.7 | 5.3, 4.8, 5.2 | 6.8, 7.6, 7.3 | 7.6, 9.0, 8.2 | 10.8, 11.1, 11.1 |
| CSV with three places and no `--decimal` | 7.4, 6.3, 7.2 | 7.8, 8.4, 8.0 | 5.3, 6.3, 5.8 | 7.6, 8.7, 7.9 | 7.6, 7.7, 7.7 | 8.9, 9.8, 9.2 |

`benchmarks.kafka` with five rounds of 40,000 events, in thousands of events for each CPU-second of the consumer. These runs are too short to weigh the look-ups, and the cluster's share of those was not measured.

| Messages | 0.7.0 | Now |
|---|---|---|
| JSON | 113, 144, 114 | 127, 117, 121 |
| Avro | 58, 65, 55 | 55, 52, 49 |
| Protobuf | 84, 80, 74 | 74, 62, 63 |

The same benchmark with `--map` never ended, which showed [bug 2380](bugs/bug-2380-address-taken-for-a-number.md). Once that was fixed, one run gave 70, against 79 and 80 for 0.7.0.
