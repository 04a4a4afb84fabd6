# Every order against every way of calling it off

- **Found by:** Nobody. Model testers found [two](resets_go_on_after_removal_is_called_off.md) [cases](spread_goes_on_after_it_is_called_off.md), and this guards the rest.
- **Cause and fix:** See [One warrant for all closing](../warrants.md).
- **Test:** `tests/finds/drain/test_calling_off.py`, with real clients and a gate that is cut off, paused or restarted.
