# "Too big" was lost where segments are split

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** On a fabric that lost packets over 1,280 bytes, a server still repeated 1,460 bytes after 20 ICMPv6 errors.
- **Cause:** Only segments were made to fit, and such an error is 1,280 bytes before the tunnel.
- **Fix:** The balancer checks the error, and cuts what it quotes short.
- **Test:** `tests/finds/paths/test_too_big_is_lost_where_segments_are_split.py`.
- **Cost:** None.
