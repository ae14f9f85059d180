# Bug 515: under TLS, a paused node sent old stream messages as fresh

**Found by** a model that wrote none of the code. A slow reader got messages that were 9 s old, with `stale: false`.

**Cause.** The relay excuses a missed deadline if the client held the output up. It also did so when the node had stood still meanwhile.
Output that it had checked already, and that waited for the client, was not checked again.

**Fix.** No excuse reaches back beyond a stall of 2 s, and waiting output is checked against such a stall before it is sent. The connection is closed instead.
The relay measures stalls on the clock that goes on in a suspended machine.

**Wrong guess.** Withholding the excuse once, when the congestion ends, is not enough. The rest of a long message congests the link again, and the second excuse lets the old ones through.
Counting every stall of 0.4 s would cut slow readers' downloads on any busy machine.

**Cost.** A slow reader must connect again after such a stall.

**Tests.** `test_a_slow_client_gets_no_message_that_went_stale_in_a_stall` and the test after it, in `tests/gateway/test_tls_as_plain.py`, fail without the fix. The finder's script held three times in three.

**The first fix was incomplete.** A model that tested it got messages up to 5 s old through repeated stalls of 1.6 s. Stalls that add up to 2 s within 4 s now count too
(`test_short_stalls_in_close_succession_count_as_a_long_one`).
