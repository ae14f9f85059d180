# Bug 860: a spread partition believed wrong clocks under live senders

**Found by** a model that wrote none of the code. It restarted all nodes three days ahead, while a sender with the right time
went on sending impressions. Three days turned exact as zeros, for good, and status was healthy. Unspread, the gap was refused.

**Cause.** A leader that doubts a gap listens to the times of arriving events. Impressions arrive at the stripes, and only the home
listened. So an impression could neither contradict the clocks nor confirm them.

**Bug 862** has the same mistake, of taking silence for consent. The 10 s of probation ran while the leader was still building its
fold, and took no events. In the simulator, a start of 20 s was enough for wrong clocks to be believed, spread or not.

**Fix.** While the home doubts a gap, each round brings it the times that the stripes have heard, and its one `Senders` judges all.
Silence counts only once the leader has served, and its rounds have been completed, for 10 s. An event of the present ends that
wait, and so does an hour.

**Not chosen.** Each stripe could have had its own `Senders`, and told partition 0. But a stripe on machines with right clocks sees no
gap and would not listen, and that channel can't confirm a time.

**Cost.** Two fields in a round's messages, which 0.5.0 ignores: the stripes that it leads stay unheard. After over 10 minutes of
downtime, an idle partition's 10 s begin when it serves, and not when it is elected.

**Tests.** Four cases in `tests/simulator/test_clocks.py` failed without the fix:
`test_live_impressions_contradict_the_clocks_at_any_log_however_long_it_takes_to_serve` and
`test_an_impression_of_the_present_at_a_stripe_outweighs_the_clocks_of_the_store`. The finder's script held three times in three.
