# Bug 928: a node without etcd went on accepting a retired secret

**Found by** a model that wrote none of the code. At a node that had lost only its link to etcd, the old admin token still read raw events and set rates 20 s after the retirement.

**Cause.** A retirement was only a write to the store. Check-ins carried revocations, but not retirements.

**Fix.** Check-ins and their answers carry the retired fingerprints, with the proof of the secret in force. Either side takes them over if they include all of its own, and more. So a coordinator without etcd hears of them too.

**Cost.** About 100 bytes in each of those messages once a secret has been retired, and 17 for each further one. Earlier releases ignore them, so both nodes must be upgraded.

**Test.** `tests/simulator/fleet/test_retired_secret.py`
