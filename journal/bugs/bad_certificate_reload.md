# A reload took a bad certificate

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** Another authority's was taken, and no controller answered. With only the certificate copied, etcd broke although the log said that the old keys were kept.
- **Cause:** Nothing checked the certificate against the authority, and etcd reads its files at every handshake.
- **Fix:** The controller checks the three files, and then copies them into its state folder for etcd and itself.
- **Test:** `tests/finds/channel/test_bad_certificate_reload.py`.
- **Cost:** The state folder holds the TLS key.
