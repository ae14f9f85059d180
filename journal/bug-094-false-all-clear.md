# The operators' page gives a false all-clear when a gateway is down

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the web pages in Chromium.
- **How it shows:** When a gateway that rejected events goes down, the operators' page says "Nothing has been rejected
  in the last 7 days", and its alarm doesn't return with the gateway.
- **Suspected cause:** the card and the alarm cover only the gateways that answer, and recent totals are lost at a
  restart (`admin/refusals.js`).
- **Test:** `tests/known_bugs/test_094_false_all_clear.py`, expected to fail. It covers the card.
