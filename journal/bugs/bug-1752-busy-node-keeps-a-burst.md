# A busy node could keep a burst's memory for as long as it stayed busy

- **Status:** fixed before any release had it. It was found by reading. A node that is short of memory returned it anyway, so it cost only page cache.
- **Cause:** to keep its [huge pages](../cheaper-loops.md#huge-pages-for-memory-that-is-in-use), a busy node returned memory only after it had grown by an eighth. If the burst was still in use then, nothing was returned, and the large size became the measure.
  Freeing memory inside the heap doesn't change that size, so there was no second try.
- **Fix:** a busy node also returns memory every five minutes. That splits its huge pages a tenth as often as every 30 s would. It was not timed.
- **Test:** the last in `tests/test_huge_pages.py`
