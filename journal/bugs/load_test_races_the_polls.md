# The test of balancing by load took from 6 to 38 s

- **Found by:** The suite, in which it failed once at its limit of 40 s.
- **Cause:** The test. It restarted its gates, waited until a controller heard them, and at once made 900 calls. Each balancer polls for itself, so the calls went to the gates that it had heard first.
  The busy server began with 179 calls in one run, and passed before load had any effect. On 0.6.0 it began with 432, which took 21 s to make up.
- **A wrong guess:** That the leveller had become slower. From even shares it takes 17 s, and its 30 s memory gives 16 s on paper.
- **Fix:** The test waits 2 s first. Its limit and its threshold are unchanged.
- **Test:** `test_a_server_that_reports_more_load_gets_fewer_connections` in `tests/system/test_balancing.py`.
