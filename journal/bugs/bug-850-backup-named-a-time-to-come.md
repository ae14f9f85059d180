# Bug 850: a backup named a time that had yet to come

- **Found by:** a model that wrote none of the code.
- **How it showed:** with one of three clocks an hour ahead, `backup` and `restore` said that the backup held everything acknowledged before a time an hour too late. Sending again from then lost 50 of 150 events.
- **Cause:** that time was the gateway's own clock.
- **Fix:** it is used only if other machines' clocks confirm it. Otherwise the backup takes partition 0's log time, if that is earlier.
- **Other options:** clamping the clock to the peers' bounds, as for tokens, can still be 2 s late. The log's time alone can be needlessly early on an idle cluster.
- **What the bounds allow:** a clock that is under 2 s ahead counts as confirmed.
- **Cost:** one more call, on a gateway whose clock is in doubt.
- **Test:** the last in `tests/node/test_wrong_clocks.py`.
