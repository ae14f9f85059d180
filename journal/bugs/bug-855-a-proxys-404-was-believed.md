# Bug 855: a proxy's 404 made `consume` drop prices

- **Found by:** a model that wrote none of the code.
- **How it showed:** a proxy answered 404 for its first 5 s. `consume --drop-unmapped` then sent 1,000 of 1,000 events without their summed price, and committed them.
- **Cause:** a 404 for the list of measured fields means release 0.4.0, which has no sums. The client raised `NotFound` whoever had answered.
- **Fix:** 404, 409 and 410 become `NotFound`, `Conflict` and `Expired` only if they come with one of Kestrel's own problem types. So it is with a refusal of the token.
  The first version believed any JSON with a title, which another model showed to be too little.
  The same mistake could take a pending receipt for lost, or an advertiser for one without rates.
- **Cost:** behind a wrong address, a program gets a plain `KestrelError` that asks whether it is a gateway. Behind a proxy that passes only events, a consumer that could drop a key waits, and names the path.
  At first any mapping flag made it wait, which an existing test caught.
- **Test:** `tests/client/test_errors_of_proxies.py`.
