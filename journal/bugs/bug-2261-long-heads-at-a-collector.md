# Bugs 2261 and 2262: heads of many lines took a collector's memory and time

**Fixed.** Found by a model that wrote none of the code, which tried the fixes of bugs 2081 and 2245.

**How they showed.** 1,000 unfinished heads of 5,000 names each took 379 MiB. 300 connections that sent heads of 7,500 lines took 1.9 s of CPU before a visitor's click.

**Cause.** Only a head's bytes were limited. Each line costs a call and a hundred bytes, and a repeated name was joined in quadratic time.

**Fix.** A request may have 200 lines. An unfinished head counts towards the budget that all connections share.

**Cost.** None that a browser meets.

**Test.** `test_a_head_of_very_many_lines_is_refused_before_it_ends` in `tests/collect/test_server.py`.
