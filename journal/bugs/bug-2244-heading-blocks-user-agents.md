# Bug 2244: an unknown heading was blocked as a user agent

- **Found by:** a model that wrote none of the code.
- **How it showed:** the heading `ua` blocked all HUAWEI phones.
- **Cause:** a first line that was no known heading was a value, and agents are matched as substrings.
- **Fix:** `ua` and `agent` are headings, since [bug 2284](bug-2284-entry-taken-for-a-heading.md) only in a table of several columns. A CSV file of agents without a known heading is refused, unless it begins with a name and version.
- **Cost:** such a file needs the heading `user_agent`.
- **Test:** two cases in `tests/cli/test_listfile.py`.
- **What remains:** in a text file, a first line such as `Browser` is a value.
