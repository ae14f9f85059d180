# Bug 913: a leader whose machine kept stalling was never replaced

- **Found by:** a model that wrote none of the code, on real nodes. Release 0.5.0 took over in 0.5 s.
- **How it showed:** after three short stalls, the leader was stopped for 1.7 s of every 2.2 s. It still led after 30 s, and a serial sender got 53 saves in that time. No answer was wrong.
- **Cause:** three lags in 10 s earn a leader [1.5 s of grace](../floods.md), so its followers wait. The test for a slow machine needs three late ticks of eight, but a whole stall is one tick.
- **Fix:** a node is also slow at its third stall of over 0.5 s within 10 s, if it was not computing, and the median peer waited under 40 ms for a core. It then hands over.
  Only answers to pings from after the stall count, so peers that shared it have noticed it.
- **Rejected, untried:** no grace for long lags. Starved nodes have those too, and short stalls among them would still earn it.
- **Wrong guess:** that one node's stalls never count while all are starved. The older rule already finds it if they are long and 0.4 s apart, so that case left the new test.
- **What remains:** requests wait up to 2 s in each of the first three stalls. Where the peers are short of CPU too, only the older rule applies.
- **Cost:** such a node also advises its clients to leave, as any slow one does. No message changed.
- **Test:** `tests/control/test_slowness.py`, whose eight new cases of a stalling machine failed without the fix. The tester's script passed in its three forms, with 217 to 225 saves.
  With all three nodes stalled together the leader was the same at the end, also on one core beside three spinning processes. The history check's floods were not run again.
