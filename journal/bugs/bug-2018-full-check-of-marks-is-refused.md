# Bug 2018: a check of 256 marks gets 429 for ever on 16 stripes

- **Found by** a model that wrote none of the code.
- **How it showed.** An idle gateway refused it 15 times in 15 s.
- **Cause.** Its 4,352 claims were more than the 4,096 that may wait for one partition.
- **Fix.** A check is cut into questions of 4,096 claims, which go in turn. It is refused only while that many of others wait.
- **Cost.** Each further question takes 0.25 s. One can hold twice as many claims as before.
- **Test.** `test_a_full_check_of_marks_that_name_many_logs_is_answered` in `tests/node/test_marks.py`.
- **What remains.** Nothing known.
