# Bug 852: `750.000` was read as 750 far from the rows that showed otherwise

- **Found by:** a model that wrote none of the code.
- **How it showed:** `1.250.000` and `750.000`, with 3 MB between them, summed to 1,250,750 with exit 0. The second row's own price was `2,50`.
- **Cause:** [bug 740's fix](bug-740-dotted-thousands-read-both-ways.md) looked for decimal commas in one column of one part of the file.
- **Fix:** every summed column counts. If a part has such an amount and shows neither mark, the whole file is searched for a decimal comma, once (`loading/commas.py`).
- **What failed:** the first version passed over the rows before `--from-line` in a pipe, as another model showed.
- **Other options:** remembering only what came before would still misread the first rows. Rejecting every such amount would refuse prices with three decimals, which are common.
- **What can't be done:** a pipe is sent as it comes. If its first decimal comma follows such rows by a whole part, the import stops and names the first of them, but they are saved.
- **Cost:** a file is read twice if all the fractions of a part have three digits after a number from 1 to 999. That was not timed.
- **Test:** `tests/loading/test_decimal_commas.py`.
- **Later:** replaced by [flags that say what columns hold](../flags-say-what-columns-hold.md), with its tests.
