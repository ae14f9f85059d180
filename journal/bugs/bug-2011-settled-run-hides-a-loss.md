# Bug 2011: `consume` never goes back in a Kafka partition that it gets later

- **Found by** a model that wrote none of the code.
- **How it showed.** After `trust-disks`, 500 of 600 clicks counted, at a lag of 0.
- **Cause.** The witness called a whole run settled once its highest known mark was kept. The later partition brought a higher mark of that run, which was never checked.
- **Fix.** A run is settled only up to the position that was checked. `Marks.forget_settled` is the one place that uses this, for checks, senders' spans and consumers' spans.
- **Cost.** None.
- **Test.** `test_a_settled_run_vouches_only_for_the_positions_that_were_checked` in `tests/client/test_resending.py`.
- **What remains.** Nothing known.
