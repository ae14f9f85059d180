# Bug 2380: an address such as 7.155.112.0 was rejected as a respelled number

- **Found by:** the model that wrote the fix of bug 2063, while timing `consume --map`. No release has it.
- **How it showed:** 310 of 200,000 generated events were rejected, so the benchmark never ended. The first timeout was wrongly put down to the machine's load.
- **Cause:** the pattern let a number that is grouped by points end in `.0` too.
- **Fix:** a number's decimal mark must differ from the mark that groups it. So nothing with three points matches. A tester then found that an `ip` cut to three octets, such as `203.100.113`, was still rejected. That field now takes it, as in 0.7.0.
- **Cost:** none.
- **Test:** two more sound values and `test_three_groups_between_points_are_a_number_but_for_a_cut_address` in `tests/loading/test_damaged_names.py`.
- **What remains:** nothing known.
