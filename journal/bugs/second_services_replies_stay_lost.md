# A second service's lost replies were never relayed

- **Found by:** A model tester, on 0.6.0.
- **How it showed:** A filter dropped one service's source address, and all its 40 phones hung.
- **Cause:** Reply probes always left from the family's first door.
- **Fix:** They leave from the door of a reply that was repeated, and keep to it for as long as they find a fault.
- **Test:** `tests/finds/paths/test_second_services_replies_stay_lost.py`.
- **Cost:** Two more stores for each repeated reply.
