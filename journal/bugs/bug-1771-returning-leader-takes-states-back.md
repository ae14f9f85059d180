# Bug 1771: a leader that returned took the stream of budgets back in time

It was never released, and touched no invoice. A model that had not written [the catching up between looks](../budgets.md) found it on real nodes that were paused right after replays.

- **How it showed:** two gateways each sent a stale message whose `as_of` was 14 s old, with no run of stale messages before it. In two more runs it fell twice each, by 12 and by 25 s, and once 1,498 spent budgets became 1,300.
  An ad server would have resumed those campaigns until the leader had caught up.
- **Cause:** a leader keeps its sheet when it stops leading. If it led again within 30 s, and earlier days had been counted again meanwhile, it caught up between looks.
  Until then it answered with the `as_of` of its former term, and with that time's states for the advertisers that it had not reached. They replaced the newer ones of the leader in between.
  Each message was true for its `as_of`, so a check of messages one by one passed.
- **Fix:** the first look of each term leaves nothing for later, as a new leader's always did.
- **Test:** `test_a_leader_that_returns_never_takes_back_what_another_announced` in `tests/billing/test_budget_model.py`. In two runs with the fix and the same kinds of fault, one of them spread, `as_of` never fell.
- **Cost:** such a leader's first answer waits for all its advertisers. Gateways keep the states that they have meanwhile.
