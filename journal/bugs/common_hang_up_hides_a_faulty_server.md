# A hang-up of the whole pool hid a server that did not recover

- **Found by:** A model tester.
- **How it showed:** All servers hang up for 4 s, and two recover with clients that stay. By reading, they would count nobody as served for 20 s, and the third would stay in. The test did not show that, and passed before the fix too. It is kept as a guard. No release had this rule.
- **Cause:** A door counted as one-way until connections on which the server had spoken came to an end.
- **Fix:** It goes by how many connections last, which shows at once. See [Blaming a server](../blaming-a-server.md).
- **Cost:** None.
- **Test:** `tests/finds/health/test_common_hang_up_hides_a_faulty_server.py`.
