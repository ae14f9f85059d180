# Bug 742: behind a proxy, one dead partition stopped `consume` for everyone

- **Found by:** a model that wrote none of the code.
- **How it showed:** with a body limit of 1 MiB, 2,504 of 30,000 healthy advertisers' events were counted after 60 s.
- **Cause:** after a 413 the client sends halves, but the whole never learned that they had been answered. So it was repeated, and its refused events were never set aside.
  The halves also lost the request's short deadline. The Python sender uses the same code.
- **Fix:** the whole is answered once all its halves are, and they keep its deadline.
- **Cost:** none.
- **Test:** `tests/client/test_delivery.py`.
