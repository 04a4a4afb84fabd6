# A controller's brief cut put a sound backend on a slow start

- **Found by:** A model tester.
- **How it showed:** One controller missed one gate for 2 s. That backend then got about 220 of 7,500 clients, where 2,500 were due.
- **Cause:** The controller began a slow start for any gate that it had found silent.
- **Fix:** The gate times its own slow start, and reports it (`src/gate/placement/warming.hpp`). The time is in its tables, so its own restart begins none either. A gate that balancers still reach keeps its weight.
- **Cost:** A gate of 0.6.0 reports none, so under newer controllers it starts at its full share.
- **Test:** `tests/finds/placement/test_controllers_blip_starts_slow_start.py`, and `SlowStart.*`.
