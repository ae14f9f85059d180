# Taking turns after a closing

**Problem.** Capacity runs fail first at a closing, when steps take nearly twice their usual CPU for some seconds. Steps also cost about 1,000 ns an event, against a floor of 350. **Neither was mended.**

## The spike

All partitions close at the same moment. Each then seals its ids, which is about a tenth of a whole minute's steps, and its followers fetch the run. With late events, all of them also step together every 10 s afterwards.

A patch, which [has since become part of the product](closings-that-dont-show.md), gave each busy partition its own moment, 1 to 9 s after the closing, for the seal and for the first step. The closing itself is not delayed.

Two pairs of `benchmarks.capacity --tls --cores 2 --senders 1500` ran side by side, while other work kept the host full:

| Offered | | Freshness p50; p99 | Steps' cores: mean; worst 3 s | Closed to exact p50; p99 |
|---|---|---|---|---|
| 150,000 | As it is | 538; 1,363 ms | 0.20; 0.45 | 6.2; 7.4 s |
| | In turns | 411; 1,209 ms | 0.19; 0.45 | 3.3; 11.5 s |
| 130,000, with the cores swapped | As it is | p99 62 s; saved 125,000 | | |
| | In turns | p99 61 s; saved 95,000 | | |

Every count was right. Neither version carried either rate, so steps only got what was left, and no gain shows. The patch was left out. It needs pairs on an idle machine, just under its capacity.

## Cheaper steps

The profile of `benchmarks.steps` is still flat: Arrow's writer 19%, the fold 12%, packing 11%, sealing 9%, unpacking the log 9%, reading back 8%, ordering rows 8%, and late events 8%.

Pages of filters and runs are now written many at a time, and filters are probed in C. Together that gave 976 ns an event against 985, in one pair at the same time, which is within the noise. The files' sizes are the same.
Nothing else was tried: the larger items need another Parquet writer, or giving up the second fold or the read-back.
