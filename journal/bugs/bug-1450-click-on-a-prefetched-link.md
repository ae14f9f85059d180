# A click on a link that a speculation rule has prefetched is not counted

- **Status:** open.
- **Found by** the model that wrote the collector, in Chromium.
- **How it shows:** a page's speculation rule prefetches an ad's link. The visitor clicks and reaches the landing page, and no click is queued.
- **Cause:** a prefetch gets the usual redirect, and counts nothing. Chromium then uses that answer for the click, in spite of `no-store`. After `<link rel=prefetch>` it asks again.
- **Test:** `tests/known_bugs/test_1450_click_on_a_prefetched_link.py`.
- **Options:** `Vary: *` changed nothing. With 503 as the prefetch's answer, Chromium asked again and the click was queued. Such a prefetch has `Sec-Fetch-Dest: document`, so 503 could
  be kept to those. It changes the promise that a prefetch gets the usual answer. A prerendered page's pixel probably has the same fault, and 503 would not mend that.
