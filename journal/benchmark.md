# The benchmark's method

Figures are from a 32-core virtual machine that other jobs were using too.

## Knowing that one event is on a stream

A stream shows counts, not events.

| Option | Verdict |
|---|---|
| The message's `as_of` | The cluster would grade itself, and the wait before the acknowledgement would be missed. |
| The nth event has appeared when its campaign's count reaches n | Flatters: after a refusal or a failover, later events stand in for the delayed one. |
| One probe at a time for each stream | Flatters: a stall of 10 s gives one sample instead of ten. |
| A new campaign for every probe | Exact, but adds 60 campaigns a minute to messages that ordinarily hold 10. |
| **A probe takes the first probe campaign with none on its way** | Exact, samples a stall fully, and adds one or two campaigns. Chosen. |

## Checking every count

Keeping expected counts takes a row for each campaign and minute: 2.9 million in a 90 s run with the default history,
and no bound for a long one. Additive checksums take 33 bytes for each advertiser and window, add up across processes and
machines, and can be summed further to fit a small file. The price is that a difference names an advertiser and a
minute, and not a campaign. They are kept for all three rule sets, because the answer chooses the epoch.

## The generator's cost

Drawing and rendering an event takes about 0.5 µs. Against a server that only acknowledges, five processes sent
1,200,000 events/s in 12,000 requests/s with 2.5 cores, and requests left 6.5 ms late at p99. The standard load with
its streams and queries takes 2 cores.

## Wrong guesses

- Readers first retried at a fixed rate. On three saturated nodes, 2,000 streams reconnected 52,804 times and 8,516 of
  9,000 queries failed, each after many attempts: the benchmark was adding a load of its own. Both back off now.
- `--batch 2 --scale 0.02` kept that scale's 60 connections, and reported a freshness of 18 s. That was the wait for a
  free connection. Small requests now get more connections.
- Three nodes were the default at any scale. A node has one core for live work, and three saved only 287,000 events/s
  of the standard load, so the default now follows the rate.
