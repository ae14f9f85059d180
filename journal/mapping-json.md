# Mapping JSON, and inputs that were not tuned for

With any mapping flag, `consume` did under a quarter of its plain rate. Each line went through Python's `json` with a hook
that finds repeated names, then through a loop over the keys, and its other members were encoded again.

All figures are from a shared machine, where two runs of one thing differ by up to a third.

| Conversion alone, ns for each event (best of seven batches of 8,000) | Standard events, `--tz` | Nested bids, 6 paths |
|---|---|---|
| Before | 9,800 | 23,000 |
| msgspec parses all of each line; then a key at a time | 4,500 | 18,700 |
| msgspec parses one level, and values stay raw (kept) | 4,100 | 9,200 |
| No mapping, for comparison | 1,000 | |

The first attempt built and encoded every nested object twice. Arrow's JSON reader
takes 1,700 and 3,500 ns for the parse alone, but fails a whole batch on one value of another type, and loses the other
members' text. msgspec keeps the last of two members of one name. Counting the colons before and after finds those lines,
for about 500 ns.

What is left is an object for each member: making, moving, joining and freeing it is nearly half of the process's time. Only a
native splitter would avoid that.

| `consume`, events for each CPU-second (`python -m benchmarks.kafka`, two runs, side by side) | Plain | `--set advertiser=a` |
|---|---|---|
| Before | 226,000 to 234,000 | 49,000 to 55,000 |
| With the above | 243,000 to 255,000 | 83,000 to 89,000 |

Side by side, a higher threshold for the garbage collector then gave 89,000 against 78,000, and was kept. Keeping freed
memory (81,000) and batches of 2,000 (71,000) were not.

## A native splitter

That left a mapping flag at 0.35 of the plain rate. `Text.split` now runs the decoder's own JSON scanner over a column, in 29 lines of C, and notes where
each member's name and value lie. Names are dictionary-encoded, so choosing a key is a look-up for each distinct name. Repeated names are neighbours
among the chosen members, which replaces the count of colons. msgspec reads only the lines that the scanner refuses, for its message.

| | Plain | `--set advertiser=a`, before | After |
|---|---|---|---|
| Conversion alone, ns for each event | 1,400 | 10,900 | 3,500 |
| `consume`, events for each CPU-second; all three at once, twice | 196,000; 208,000 | 69,000; 74,000 | 122,000; 131,000 |

So it does 0.63 of the plain rate. The rest is flat: joining the columns into JSON again is the largest part, at 4% of the process.

On 18,000 random lines, a sixth of them broken, both versions gave the same columns and rejected the same lines. They differ only when two members that are
passed on have one name. Both are now kept, as without a mapping.

## Other inputs

`python checks/import_speed.py --events 600000`, in events for each CPU-second, start-up included:

| | Before | After |
|---|---|---|
| NDJSON, mapped | 80,000 | 153,000 |
| Nested NDJSON | 37,000 | 67,000 |
| CSV with a line break in one row of 1,000 | 73,000 to 85,000 | 315,000 |
| TSV with a stray tab in one row of 1,000 | 120,000 to 126,000 | 315,000 |
| Clean CSV, unchanged | 261,000 to 379,000 | |
| W3C logs, JSON documents, NDJSON whose every name needs trimming: unchanged | 116,000 to 177,000 | |

One odd row sent its whole 2 MiB through the `csv` module, so one in a thousand slowed all of the
file. Now one regular expression picks out the odd lines, and Arrow reads the rest.
