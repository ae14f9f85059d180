# Bugs 1300 to 1304: gaps in an import's checks

A model that wrote none of the code found these before 0.7.0, while it tested the fixes for [duplicates](../an-imports-duplicates.md) and
[amounts](../flags-say-what-columns-hold.md). All are fixed. Their tests are in `tests/loading/test_repeated_ids.py` and `test_measured_columns.py`.

| Bug | What happened | Fix |
|---|---|---|
| 1300 | A file was read with day and month swapped, which rejected its first row. With the right `--time-format`, the others counted again, in two tries of three. The file's note lay in the partition of its first *valid* event, and that had changed. | The note lies with the first row that is valid but for its time. |
| 1301 | A repeated id with 0 for 7, or 2,500,000.02 for 2,500,000.01, passed as the same event. One with another price failed even if its type has no sum. | Amounts are compared as doubles, only for summed types, and none is not 0. |
| 1302 | `send` and `--no-wait` exited with 0 for a second campaign's file with the same ids, which is bug 1014. | They search too, so their special case is gone. |
| 1303 | `Price (EUR)` missed the sum of `price`. `--decimal comma` without `--amount` did nothing. Of two columns `price` the first was billed, where 0.6.0 stopped. JSON's `" tv"` became a key of its own, where 0.6.0 trimmed it. | Each stops the file or rejects the row, and says what to do. |
| 1304 | One request searched all the minutes of up to 131,072 rows. By the rate below, a few billion earlier events would outlast its ten minutes, and raw-log readers would wait as long. This was found by reading. | An answer covers about 50 million archived rows, and the loader asks again about the rest. |

**Options not taken.** For 1300, a partition chosen by the file's digest would make one advertiser's import wait for an unrelated partition. A note in
every partition of the file would need two phases, or a refused import would leave its flags in some.
For 1303, refusing every file that lacks a summed column would stop all logs without prices. A column named `Cost` can't be told from such a log.

**Cost of 1302.** `send` now needs a leader for each partition of a batch before it sends that batch. In the first two runs below, a search for 100 live rows took at most 0.5 s.

## Does the search delay live counting?

`kestrel bench --scale 0.1 --duration 30s --history 5e6 --no-replay` ran on three nodes. Meanwhile six clients, one for each partition, searched without a pause:
for 100 live rows, 131,072 live rows, and 131,072 rows over 90 days, in turn. This was before the fixes above. The runs alternated, on 32 shared cores:

| Pair | Machine's load, with and without | Freshness p99 with searches | Without | Acknowledgement p99 with | Without |
|---|---|---|---|---|---|
| 1 | 27, 20 | 141 ms | 138 ms | 77 ms | 63 ms |
| 2 | 47, 134 | 141 ms | 239 ms | 75 ms | 208 ms |
| 3 | 182, 115 | 281 ms | 186 ms | 265 ms | 121 ms |

Only the first pair had like conditions. No run had a wrong count or a refused event. At the lower loads, searching a partition's 0.9 to 1.7 million events took about 0.5 s.
The full standard load was not tried.

## What held

- **Faults.** 21 runs of `import` and `send`, of 40,000 rows each, went to four nodes with a spread partition and live traffic, through 11 kills and 12 pauses.
  Each reported exactly its duplicates and its 50 differing rows where it had those, and every count and sum was right.
- **Upgrade.** Three growing files were imported in turn by 0.6.0 and by this release, before and after a full-stop upgrade. Each row counted once, with its amount.
- **Replaced scripts.** `lakh_amount_is_refused` and its control pass no `--amount`, so their rows are rejected, with that flag named. With it, the script held three times in three.
  `overlap_error_advises_doubling_salt` adds a salt whenever an error mentions one. Both errors now name the upgrade, and say to salt only rows that were never imported.
  Doing that gave the right counts. `imported_before_doubles_skipped_rows` holds only because its flag is unknown.

## Size

The importer is still not smaller than 0.6.0's: `loading/` without Kafka has 4,069 lines for 4,064, and `sources/` 864 for 659. A search for unused names and a run under
coverage found nothing dead. The best candidate was freeing the rows that a cluster rejects during their import, at about 55 lines. It stayed, since such a row could then never be mended in place.
