# Bug 2296: a page could not read a zone from another gateway

**Fixed.** Found by a model that wrote none of the code, in the fix of bug 2103. No release has it.

**How it showed.** A page's gateway stopped, and then the advertiser's zone and price changed. The page stayed "Delayed", at 111.00 for 222.00.

**Cause.** Only `/v1/` was open to other origins, and zones lie under `/static/`.

**Fix.** Zones answer a preflight, and allow any origin. They are public data.

**Test.** `test_a_page_may_read_a_zone_from_another_gateway` in `tests/dashboard/test_zones.py`. The finder's script holds in Chromium.
