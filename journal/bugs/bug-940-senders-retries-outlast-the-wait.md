# Bug 940: under a slow rule, a sender sent the same bodies for ever

- **Found by:** two models that wrote none of the code.
- **How it showed:** under a rule of 100 ms a call, a sender's backlog stopped draining and was written again and again. Others got 503. `consume` finished, but wrote each event four to six times.
- **Cause:** that of [bug 864](bug-864-import-resent-bodies-for-ever.md), whose fix reached only `send` and `import`.
- **Fix:** all four now share `PieceSize`. A sender has one for each kind of retry, and a consumer one for its refused events. Each starts afresh once those are gone. First tries stay whole.
- **Not chosen:** doubling the piece at a refusal, as `send` does to get past a dead partition. Concurrent requests to a slow partition are mostly refused, which would undo the halving.
  Instead every advertiser has a share of a sender's piece, and a consumer's advertisers already took turns.

| One partition, one run each | Before | After |
|---|---|---|
| Sender, 200,000 events, 100 ms | 8,765 confirmed after 120 s | 66 s, 0.47 million positions |
| `consume`, 400,000 of 20 advertisers, 100 ms | 228 s, 1.6 million (the finder's run) | 109 s, 0.71 million |
| `consume`, 200,000, 200 ms | 321 s, 1.2 million (the finder's run) | 193 s, 0.52 million |

| Five nodes, no slow rule, three times each | Before | After |
|---|---|---|
| A node freezes, and sending ends 1 s later: until all is confirmed, for sender and `consume` | 0.0 s; 0.4 to 1.0 s | 0.0 s; 0.4 to 1.1 s |
| Sound advertisers' events that are lacking beside dead partitions, 13 s after a full outage | None | None |
| Those partitions return. This includes a backoff of up to 5 s, and more advertisers were dead in the second run. | 0.9 to 3.7 s; 4.4 to 4.7 s | 3.2 to 4.6 s; 4.6 to 5.6 s |

- **Cost:** after an outage, retries may take some tens of requests to reach their full size.
- **What remains:** other senders still get 429 or 503 until the pieces are small, and at times afterwards.
  A piece has at least one event of each waiting advertiser, so tens of thousands of advertisers on one slow partition may still be too many. That was not tried.
- **Test:** `tests/client/test_pieces.py`, and the last in `tests/loading/test_kafka_refusals.py`.

**A second fix.** A model that tested the fix paused a sound partition's leader for 3 s, beside a slow one with 500 advertisers. In two runs of three, `consume` then held the sound advertiser up for 6 to 9 s, which it didn't without the fix.
All lines shared one size of piece, since a consumer doesn't know their partitions.
Now only lines whose events have timed out share the piece, and the others go whole. In the test, the sound advertiser's 5,000 events arrive within 20 requests. It was not run against Kafka again.
A sound line whose *retry* also times out still joins the slow ones until it ends.
