# What the fixes of 0.6.0 cost at the standard load

**Question.** Do the fixes slow the main job? **Method.** `kestrel bench --tls`, which includes a replay, on an otherwise idle 32-core AMD EPYC.
`7aa73272` (0.5.0) and `5d784569` ran in turn, three times each. Every count was right in all six runs.

| | 0.5.0 | `5d784569` |
|---|---|---|
| Saved events per CPU-second | 80,116; 82,084; 73,823 | 97,818; 93,768; 86,225 |
| Freshness p99, ms | 247; 247; 252 | 239; 247; 259 |
| Acknowledgement p99, ms | 157; 138; 148 | 128; 131; 145 |
| Millions of events replayed a second | 15.2; 15.4; 13.5 | 17.8; 17.1; 15.3 |

Taken together, the changes cost nothing that shows here. The gain is probably that of earlier speed work in `8cce4b9c`, which could hide a small cost of a fix. No fix was timed by itself this way.
The load has no stripes, views or imports, where most fixes lie.

## Again on `401647c6`

The same method. Every count was right in all six runs. The host kept the first two from their cores for 856 and 1,076 CPU-seconds, and the third for 100, so only the later times mean much.

| | 0.5.0 | `401647c6` |
|---|---|---|
| Saved events per CPU-second | 75,651; 87,068; 84,100 | 86,141; 93,301; 94,498 |
| Freshness p99, ms | 2,535; 242; 242 | 5,990; 244; 235 |
| Acknowledgement p99, ms | 2,203; 134; 135 | 5,641; 126; 123 |
| Millions of events replayed a second | 4.9; 16.0; 16.0 | 3.4; 16.7; 17.0 |
