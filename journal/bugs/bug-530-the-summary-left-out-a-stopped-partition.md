# Bug 530: the summary left out a partition with a dead stripe

Found by a model that wrote none of the code.

**How it showed.** "Highest lag" gave 295 ms for two minutes, and "exact before" was too late. The partition's row showed only healthy replicas.
Stripes were counted as partitions, and an order blamed the live leader of the home.

**Cause.** The summary covered only available partitions. The texts were older than stripes.

**Fix.** The summary covers all partitions, and has no `exact_until` while one can't report it. Rows name their troubled stripes, and problems count
stripes as stripes. A call that a spread partition doesn't answer says that a stripe may be the cause.

**What failed.** The Traffic card was reported as blank. It hides its figures and says that the partition or a stripe has no leader, as for any
partition that can't be read. That is true, so it stays.

**Cost.** `summary.exact_until` is null during any takeover.

**Test.** `tests/dashboard/test_true_figures.py`, in Chromium.
