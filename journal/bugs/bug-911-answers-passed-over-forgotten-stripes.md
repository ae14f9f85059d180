# Bug 911: after `trust-disks`, fresh answers left out the events of forgotten stripes

- **Found by:** `python -m tests.simulator --upsets mixed --serving`, seed 46, once [its checker worked](bug-912-simulated-dashboards-beside-upsets.md).
- **How it showed:** a home went back to before a resize, while its newer stripes kept running. One saved an event 0.5 s after the loss was accepted.
  A confirmed answer's `as_of` passed that event, and its counts lacked it. The event was not lost.
- **Cause:** the home [opens such stripes again](bug-391-home-goes-back-before-a-resize.md), which takes a step. Meanwhile it vouched for `as_of` by the logs that it knew.
- **Fix:** a home that has lost records answers no reads until a round has heard all stripes from before the loss. Publishing its layout already waited for just that.
- **Rejected:** holding back only the rounds' `as_of`. A home on one log has no rounds, and `Opened` sets `as_of` too.
- **Cost:** reads get 503 for that step, also those with a cursor. If one of those stripes has no quorum, that lasts until it has one. No format changed.
- **Test:** `test_no_answer_passes_over_the_events_of_forgotten_stripes` in `tests/simulator/test_home_goes_back.py`. All four cases failed without the fix. Another model then showed it on real nodes, with the fix taken out.
- **What that fix missed,** as the same model found in 4 runs of 11: a lagging follower saw the leader's new layout, and took its own state for whole. A stale answer had 20 of 250,020 events.
  A replica must now also have reached that layout. So in a partition that once lost records, one that is behind a later resize gives no stale answers. The next test in that file shows it, and the finder's script then held 12 times in 12.
- **Not this bug:** in one of a third model's seven runs, 135,000 events stayed missing. The stripes had dropped them for a step that the home lost. They were saved after the time that `trust-disks` named, and the leader logged their loss.
