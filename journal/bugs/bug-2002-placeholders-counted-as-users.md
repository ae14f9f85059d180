# Bug 2002: `distinct=user` counted placeholders as people

**Fixed.** Found by a model that wrote none of the code.

**How it showed.** `null`, `undefined` and the all-zero UUID added three users to a breakdown, while the same cluster's click cap took them for absent.

**Cause.** The breakdown read the raw field, and not what the counting definition makes of it.

**Fix.** Each minute's users are those of its epoch's built-in version. A plugin's own code is not called for this, since events that are exempt from it could hang it.
`by=user` still lists the placeholders, since it shows fields as they were logged.

**Cost.** One look-up of three names for each impression. It was not timed.

**Test.** `test_a_placeholder_is_a_user_only_in_minutes_whose_definition_says_so` in `tests/network/test_sums.py`.

**Bug 2264: the first fix missed new clusters.** A log's epoch 1 always names version 1, since without rules that made no difference. My test set the schedule by hand, and the script ordered an epoch first.
A second tester found it. A breakdown now gives epoch 1 the cluster's version. `test_a_placeholder_is_no_user_on_a_new_cluster` in `tests/breakdown/test_on_a_cluster.py` shows it.
