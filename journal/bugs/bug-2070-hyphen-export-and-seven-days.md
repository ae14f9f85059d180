# Bug 2070: 14-10 was an offset, an export gave zeros, and seven days got 422

- **Found by:** a model that wrote none of the code.
- **How it showed:** clicks counted up to 12 hours late. The export of a mistyped advertiser had exact zeros, and one that was named twice had each row twice. Grafana's last 7 days failed.
- **Cause:** ISO 8601 allows an hour with an offset. The export ignored `known`. Aligning a week adds a minute.
- **Fix:** an hour followed by a hyphen needs a `--time-format`, and `--from` refuses it too. The export fails for an unknown advertiser, and takes each name once. An answer may have 10,141 windows, which also covers a week in which the clocks go back.
- **Cost:** an export that names an advertiser with neither rates nor counts now fails.
- **Test:** cases in `tests/loading/test_times.py`, `tests/serving/test_calendar.py` and `tests/cli/test_rates.py`.
- **What remains:** `known` is not reliable in a large or old partition (bug 1018).
