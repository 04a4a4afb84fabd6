# `doctor` was wrong both ways about announcements

- **Found by:** A model tester.
- **How it showed:** It passed when no balancer announced a second service, and failed when one /24 covered both.
- **Cause:** It asked BIRD only for the default service's own /32 and /128.
- **Fix:** It lists what each session is sent, and needs a prefix that holds each open service's addresses.
- **Test:** `tests/finds/cli/test_doctor_misjudges_announcements.py`.
