# A busy balancer kept XDP on a link that lost everything

- **Found by:** A system test, which failed in one run of three on a busy machine.
- **How it showed:** The far end of a virtual link stopped taking XDP's frames. After 20 s the balancer had still not moved to its threads, which should take 5 s.
- **Cause:** Each round read the program's count of sent frames, and then the device's count of drops. A frame sent in between was a drop in one round and a send in the next, where it passed for carried. That renewed the trust for 5 s.
  A pause of 40 ms between the two readings made the test fail.
- **Fix:** The program's count is read on both sides of the device's, and only frames sent between two looks are weighed. With the same pause the test passes. The log tells of the move only once the program is off the device.
- **Cost:** One more reading of the counts, four times a second.
- **Test:** `test_a_virtual_link_that_xdp_cannot_send_on_is_left_to_the_threads` in `tests/system/test_bird.py`.
