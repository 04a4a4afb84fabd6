# A reload hid a wrong flow key

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** A balancer that had started with another fleet's `node.toml` was given the right one and reloaded. It joined ECMP, `doctor` and the metrics found nothing wrong, and 28 of 80 phones hung.
- **Cause:** A reload took every key but the flow key, on which the tables are built, yet the metrics showed the file's.
- **Fix:** Every role loads its keys through `KeyLoader`, which refuses a flow key other than its first and says to restart. That also keeps a good node from reloading another fleet's file.
- **Test:** `tests/finds/channel/test_reload_hides_wrong_flow_key.py`.
- **Cost:** None.
