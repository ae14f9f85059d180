# Bug 536: one `trust-disks` made every later double crash break sound stripes

**Found by** a model that wrote none of the code. With one machine down, the other two processes crashed and restarted. Impressions still got 429 after 70 s.

**Cause.** A takeover from crashed runs writes a `Loss` as a precaution. It carried along the term of the last accepted loss, but not its position.
So the home compared its stripes with the new position, and took them all for survivors of an accepted loss.

**Fix.** `Loss.earlier_resume` carries that position along.

**Cost.** It is a new field of the route, so it is written only from level 6 on. Until then such stripes are still replaced, which loses nothing.

**Test.** `test_an_old_order_to_trust_disks_breaks_no_stripes_after_a_later_crash` in `tests/simulator/test_recovering_stripes.py`.
