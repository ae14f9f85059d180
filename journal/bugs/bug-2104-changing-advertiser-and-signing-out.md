# Bug 2104: changing advertiser, and signing out

**Found by** a model that wrote none of the code.

**How it showed.** An agency's next advertiser kept the last one's invoice and search. One arrow key in the list reloaded the page. After a failover,
changing advertiser or signing out ended on the browser's error page.

**Cause.** The address lost only `campaign`. A closed list fires `change` for every key. And both ended in `location.reload()`, which asks the gateway
that served the page, although the page had long moved to another.

**Fix.** The address keeps only what means the same for every advertiser. A choice by keys waits for Enter, or for a button that appears.
Before it loads a page, `Api.liveRoot` finds a gateway that answers. Signing out forgets the token and hides the figures at once, and then waits for
one. Another gateway is another origin, with other storage, so it is told to end its own session too.

Another gateway's page needs the token. In the address it would enter the browser's history, so that page opens in a new tab and asks its opener, as
the operators' links do.

**Cost.** One request to `/readyz` before each such load. After a failover, the old tab stays open and signed in beside the new one.

**Test.** `tests/dashboard/test_leaving.py`.
