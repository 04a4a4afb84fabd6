# "Add a second service" broke the router's file on an upgraded fleet

- **Found by:** A model tester.
- **How it showed:** The manual's `sed` left a syntax error, and the router got no route.
- **Cause:** It extends a list, and 0.5.0's manual wrote a single prefix there.
- **Fix:** It first turns that form into a list.
- **Test:** `tests/finds/upgrade/test_second_service_breaks_old_router_file.py`.
