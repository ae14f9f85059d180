# Bug 2420: Grafana's spend panel hid `unknown` and `stale`

**Found by** a model that wrote none of the code, by reading.

**How it showed.** An advertiser whose spend couldn't be read had no row, and a stale amount looked current.

**Cause.** The panel's selector read only `advertisers`, and not their `stale`.

**Fix.** A column gives `live`, `stale` or `unknown`. Unknown advertisers and unavailable partitions get rows without an amount, which sort first.

**Test.** `test_every_query_of_the_grafana_board_works_with_a_readers_token` checks that the selector reads those members of a real answer.
It doesn't evaluate the selector. That was done once, with `jsonata-python`, on three made-up answers.

**What remains.** No real Grafana was tried. On the day that a currency changes, the panel shows only the present one.
