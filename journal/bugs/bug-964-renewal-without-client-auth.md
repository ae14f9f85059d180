# Bug 964: a renewed certificate without `clientAuth` cut every node off from etcd

- **Found by:** a model that wrote none of the code.
- **How it showed:** the nodes took it, and within 15 s none could reach an etcd with `--client-cert-auth`. Events were still saved, but nothing could take over.
- **Cause:** the trial handshake used the certificate only as a server's.
- **Fix:** a node that reaches etcd by TLS also tries it as a client's. If the old one served for that and the new one doesn't, it keeps the old one, and status says why.
- **Rejected:** refusing every such certificate, since an etcd that asks for none works with it.
- **What failed:** the first fix kept the old one even after it had expired, as another model showed. It now gives way five minutes before.
- **Cost:** with such an etcd, a renewal that drops the usage waits until then, or for a restart.
- **Test:** `test_a_renewal_must_keep_the_usage_that_etcd_may_need` in `tests/net/test_certificates.py`.
