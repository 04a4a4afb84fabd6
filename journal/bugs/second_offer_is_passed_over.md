# While a balancer is down, only the first returning gate's set is merged

- **Found by:** A model tester, on 5360373, by reading the fix of [returning_gate_is_overruled](returning_gate_is_overruled.md).
- **Promise:** B7, B11.
- **How it showed:** Two weights were lost with the store. The recovery heard both balancers, and then one went down. The two gates returned in turn, and only the first one's weight came back.
- **Cause:** The first merge opens an epoch while a balancer is silent, which sets `blind_since`. `Batch::has_lost_request` then passes over every offer, though the recovery had heard that balancer.
- **Fix:** That offer [was taken out](offered_set_revives_a_drain.md). In format 2 [each node offers its copy](../records-and-their-join.md#offers) until the store covers it, and no state of the store bars an offer.
- **Test:** `tests/finds/store/test_second_offer_is_passed_over.py`.
