# A start with the wrong flow key hung phones for good

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** After 4 s under another fleet's `node.toml`, 15 of 30 connections never recovered.
- **Cause:** The process wrote its key into the tables that the live filters use.
- **Fix:** It refuses to start, and changes nothing, if those tables have another key and the service has open sockets.
- **Test:** `tests/finds/channel/test_wrong_flow_key_hangs_phones.py`.
- **Cost:** To change a backend's flow key, its connections must end first.
