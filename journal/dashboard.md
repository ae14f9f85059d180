# Dashboard

## Hours and days: whole snapshots

The stream has only minutes. The options for longer ranges:

| Option | Verdict |
|---|---|
| Sum streamed minutes in the browser | A stream reaches back 7 days at most, and the browser would need each zone's calendar. Not built. |
| Read the range once, then only its provisional end | A replay's switch or a late amendment changes old windows without a trace in the end. The page would show half a replay under a fresh time. Not built. |
| Read the whole range each time, and pause in proportion to the cost | Chosen. Each screen is one snapshot. Workers remember exact roll-ups, and the page skips windows whose version is unchanged. |

Measured with 5,000 campaigns in every window, while each got one new event about every 0.7 s. One run, headless Chromium
over loopback, 32 cores at a load of about 18:

| Range | First figures | Longest task, first answer | Longest task, updates | Sorting by name |
|---|---|---|---|---|
| 1 hour | 1.25 s | 452 ms | under 50 ms | 8 ms |
| 24 hours | 0.54 s | 199 ms | 91 ms | 5 ms |
| 7 days | 1.89 s | 708 ms | 451 ms | 6 ms |
| 30 days | 0.49 s | 169 ms | 90 ms | 10 ms |
| 90 days | 1.34 s | 590 ms | 200 ms | 6 ms |

The 7-day view was seen 6 s behind. The fix would be in the API: totals by window and totals by campaign from one
snapshot, whose size is the sum of the two counts and not their product.

## The cursor

It is stored by token and advertiser. By advertiser alone, a second `kestrel demo` on the same port would open with a
warning about a restore. A new token loses nothing, because a page without a cursor omits `after` and gets a confirmed
answer. `after=0` would show something during an outage, but that could be older than what the same reader saw at
another gateway's address, whose storage is separate.

## Other gateways

Their addresses come in the page rather than from an endpoint, because the Content-Security-Policy is fixed when the page
loads and must name the same ones. They are withheld behind a proxy: there, `10.0.0.5` or `127.0.0.1` is a machine on
the reader's network, which would be handed the token.

## A wrong guess

An answer from a replica without a leader has no age. The page first kept the earlier age only if `as_of` was the same.
A screenshot taken 9 s into an outage said "at least 3 s behind": the replica's `as_of` was a little newer than the last
one streamed, and each heartbeat restarted the count. The age is now carried over by the difference between the two
times, and the test waits for it to reach 6 s.
