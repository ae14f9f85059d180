# Bug 381: a page of 300 campaigns took up to 24 s to show figures

## Who found it

A model that tested release 0.4.0, and wrote none of it.

## How it showed

With a few small campaigns at their own prices, and 100 ms of latency, the page made about 150 reads in turn.

## Cause

The page lists 200 campaigns and gets the rest as one sum. To price a campaign in that sum, it read each window whole, one
after the other.

## Fix

- It reads all changed windows at once: for each such campaign by name, or whole in runs of 60,000 rows if that takes fewer
  round trips. Four reads run at a time. So do the reads around changes of price.
- Requests no longer say `credentials: "omit"`. Chromium keeps separate connections for those, so the first call of the API
  paid for new TCP and TLS handshakes.
- The gateway joins a page's modules into one script.
- A page no longer waits a second for a frozen etcd, if the gateway has ever read the list of its peers.

Seconds until the spend tile has its figure, in three first visits each. Chromium reached nginx, with TLS, HTTP/1.1 and a
path, through a link with round trips of 100 ms and no limit on bandwidth. Each window had 300 campaigns, three of the
unlisted ones with their own prices. The machine was busy with other work, and the versions ran one after the other, not in
turn.

| | 1 hour | 24 hours | 7 days | 30 days |
|---|---|---|---|---|
| 0.4.0, untrusted certificate | 10.1–11.1 | 6.0–6.3 | 23.0–23.6 | 3.6–3.7 |
| Fewer reads and `modulepreload`, untrusted certificate | 3.9–4.5 | 3.2–3.6 | 3.7–4.1 | 3.1–3.8 |
| And shared connections, trusted certificate | 2.1 | 2.0 | 2.1–2.2 | 2.0–2.1 |
| And one script in place of `modulepreload` | 1.5–1.6 | 1.4–1.5 | 1.5 | 1.3–1.4 |
| The same, with etcd frozen | 1.8–1.9 | 1.7–1.9 | 1.7–1.8 | 1.5–1.7 |

The table of campaigns follows one round trip later, at worst after 2.02 s. The new page is live as soon as it has figures,
and its amounts equal those of 0.4.0.

A second run of all 24 visits, with every core busy, took 1.5 to 1.9 s but for one. That took 2.5 s, for 7 days with etcd
frozen, and its cause was not found.

## Test

`tests/dashboard/test_proxy.py` goes the same way, and counts the reads and scripts rather than the time.

## Options and wrong guesses

- I expected `modulepreload` to be enough. It removes the chain of discovery, but 30 files over six connections still take
  six round trips.
- A real bundler would need Node at build time, or a generated file in the repository. The modules use only the plainest
  forms of import and export, so 40 lines join them, and refuse any other form.
- The first two rows are too slow by a fault of the measurement. Told to ignore certificate errors, Chromium took five round
  trips for a new connection's first answer, not three. So the third row mixes two changes.
- An API parameter that keeps named campaigns in a top would save one more round trip. It would fail at a gateway of 0.4.0,
  and long lists of names would need this fix anyway.

## Cost

A browser's debugger shows one script. The page's own gateway or proxy now gets the browser's cookies for it, as it already
did with the page itself.
