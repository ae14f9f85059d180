# Following the manual of sums and views

A model followed `docs/sums.md` on running clusters under TLS, and compared the answers with `tests/measures/model.py`. **No count, sum or bill was wrong.** One kind of import spoilt its fields.

## What was tried

| Cluster | Story | Compared |
|---|---|---|
| Four nodes, a plain partition and one on three logs. Nodes, mostly leaders, were killed 31 times. | Odd values, resends and late events. A replay adds sums and two views. One minute overflows live, and one by an amendment. Then new rules, their rollback and a backdated price. | Counts by minute and in total, with `top` and `campaign`; their OpenAPI shapes; the client's streams; CSV and Parquet; spend; invoices and adjustments; `recount.sql`. Audits, verification and evidence passed. The feed was compared only at the end. |
| Three nodes | Ten kinds of Parquet column, odd CSV cells and Python values; a type and a view named `constructor`; fields named like columns; bad flags; both pages in Chromium | Read, with no model |
| The same, with the partition spread | Counts are kept for 400 days, and raw events are cut to three minutes. | A view's export stayed the same, its invoice was not `recountable`, and audits and replays were refused. Fifteen minutes later no file of the idle cluster held the expired user ids. |

## What was wrong

| Find | Cause and fix |
|---|---|
| An unmapped Parquet column of bytes became Base64. Its prices were `missing`, and a view showed `MS41` for `1.5`. | Only mapped columns were decoded. Bytes that are printable text are now text. Events that were imported before keep their Base64. |
| A preview's rules left out added types, so a rule that caught only conversions seemed to catch nothing. The operators' page had no added type in its preview at all. | `Caught` now has an entry for each rule and type. A wider tuple would have changed a record's shape. |
| The feed, spend, breakdowns, verification and previews fetched blocks that hold only views. | They now share `campaign_blocks`. |
| An audit of a large advertiser was slow. | Arrow hashed the sample's ids, up to 250,000, anew for each row group. Groups are now tested a million rows at a time. The plain recount also made a JSON decoder for each field. |

That audit had 4 million events and 1.6 million resends from 300 steps, and a sample of 222,805. It took 43.6 / 39.9 / 38.4 s of CPU, and now 18.5 / 18.1 / 17.2, side by side on a busy machine.
With 60 steps and a sample of 67,079, the first change alone gave 9.1 / 9.3 / 9.7 s for 9.8 / 10.3 / 11.0. The reported audit of 14 million events was not repeated.

## What remains

- By the code, `kestrel import` rejects a row if a *mapped* column holds a list of several values, or a floating-point number that is too large to be exact. That holds for summed and viewed fields too.
  It names the cause, and such a number may be an id that has lost digits, so it stays.
- A sample of one campaign has no views. So a large advertiser's views are audited only by the native recount.
