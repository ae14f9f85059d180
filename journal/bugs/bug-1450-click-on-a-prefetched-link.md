# A click on a link that a speculation rule had prefetched was not counted

- **Status:** fixed.
- **Found by** the model that wrote the collector, in Chromium.
- **How it showed:** a page's speculation rule prefetches an ad's link. The visitor clicks and reaches the landing page, and no click is queued.
- **Cause:** a prefetch got the usual redirect, and counted nothing. Chromium then used that answer for the click, in spite of `no-store`. After `<link rel=prefetch>` it asks again.
- **Fix:** a prefetch that also has `Sec-Fetch-Mode: navigate` gets 503, and the browser asks again at the click. Other prefetches and `HEAD` still get the usual answer.
- **Test:** `tests/dashboard/test_speculation.py`. It also passed once with a `prerender` rule, though a browser that is driven by a test may only prefetch then.

| Option | |
|---|---|
| Keep the usual answer, as first promised | A real click is lost, silently. |
| `Vary: *` | It changed nothing. |
| Count the prefetch | It bills clicks that nobody made. |
| 503 for every prefetch | It works, but changes answers that no browser reuses. |
| 503 only for a prefetch of a page (chosen) | The visitor loses only the head start. |

No answer can mend a pixel inside a prerendered page, since the browser never asks for it again. The manual says to add that pixel when the page is shown. That was not tried in a browser.
