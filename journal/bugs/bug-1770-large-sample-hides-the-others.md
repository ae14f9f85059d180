# Bug 1770: one large sample took the place of the others

It was never released. A model that had not written [the change](../auditing-large-windows.md) found it by asking what each kind of sample is for.

- **How it showed:** with an off-by-one planted in the kernel that caps clicks, the check of an invoice recounted the same wrong number as had been billed. 0.6.0's choice of samples finds it every time.
- **Cause:** after one sample of over 16,000 events, others were rare, and the amended window came first. So an advertiser with large campaigns and one late event had neither a random window
  nor one with invalid clicks counted in plain Python. Those are the largest bills.
- **Judgement:** no sentence of the manual became false, since it gives only an upper limit for the samples. But `"ok": true` would have meant less than in 0.6.0, to save about ten seconds of CPU for each sample.
  [Bug 865](bug-865-verifying-takes-minutes.md) had turned down the same trade.
- **Fix:** the choice of samples is that of 0.6.0 again. The manual now says which windows are sampled.
- **Test:** `test_a_large_amended_window_takes_no_other_kinds_sample` in `tests/slowpath/test_plain_recount.py`. It replaces the test that demanded few samples.
- **Cost:** an audit of large campaigns is about as slow as in 0.6.0.
