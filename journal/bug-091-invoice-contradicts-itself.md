# An invoice contradicts itself after a change of currency

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the web pages in Chromium.
- **How it shows:** After a change of currency, the invoice page can name adjustments in the old currency and also say
  "No earlier period had changed". Its CSV omits them.
- **Suspected cause:** the section and the CSV look only at `adjustments`, not at `other_currencies`
  (`advertiser/invoice.js`).
- **Test:** `tests/known_bugs/test_091_invoice_contradicts_itself.py`, expected to fail.
