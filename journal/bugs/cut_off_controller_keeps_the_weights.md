# No weights came while one controller was cut off from the balancers

- **Found by:** A model tester.
- **How it showed:** The first controller stayed in the quorum, and reached no balancer. A new backend got about 500 of 2,000 clients, where its slow start allowed 40.
- **Cause:** Only that controller sent the weights.
- **Fix:** It also sends them to the other controllers, which pass them on.
- **Cost:** A balancer gets each part once from every controller.
- **Test:** `tests/finds/placement/test_cut_off_controller_keeps_the_weights.py`.
