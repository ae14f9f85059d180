# Bug 2284: the entry `agent` dropped itself and the entries above it

- **Found by:** a model that wrote none of the code. No release has it.
- **How it showed:** 40 of 60 clicks of listed bots were billed.
- **Cause:** the fix of bug 2244 made `agent` and `ua` headings, on any of the first ten lines.
- **Fix:** they are headings only in a first row with several cells. Alone on the first line they could be either, so the file is refused. Further down they are entries.
- **Cost:** such a file needs the heading `user_agent`.
- **Test:** four cases in `tests/cli/test_listfile.py`. The text file that begins with `ua` is now among the refusals.

## A table without a heading

A table of several columns still lost its first row if that began with `agent`. `agent,farm` reads two ways, so it is now refused, and the error says to write `user_agent`.
The row is a heading only if another of its cells is one: a list's name, a word such as `reason`, or a word above nothing but numbers and dates.

- **Cost:** a table headed `agent,partner` needs the heading `user_agent`, as it did in 0.7.0.
- **Test:** three more cases in `tests/cli/test_listfile.py`.
