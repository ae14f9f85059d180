# A certificate that the node refused is served by a later relay

- **Status:** open. No fix has been tried yet.
- **Found by** a model that tested the part "serving".
- **How it shows:** A replaced certificate that the node refused as unusable is served anyway by any relay process that
  starts later. With a wrong `ca.pem`, a replaced serving process fails every poll.
- **Suspected cause:** each new process loads the files itself, without the node's check (`net/certificates.py`).
- **Test:** `tests/known_bugs/test_103_refused_certificate_served.py`, expected to fail. It covers the relay.
