# A client that waits at a cap loses freed places to later ones

- **Found by:** A model tester.
- **How it showed:** Three backends had a cap of 10, and demand was a third above what they served. Of 90 clients that connected in a burst, 39 were unanswered after 20 s, while 486 later ones were served.
- **Cause, by reading:** A waiting client's booking lapses after 2 s, and it asks again only by TCP's backoff. Nothing keeps a freed place for it, so a new SYN takes that first.
- **Status:** Open. No fix has been built. The gate's process cannot tell a waiting client from a fake, and the programs give a freed place away before it can act. So a fix needs a new notice, a queue that the process prompts, and a leased count for which the programs refuse SYNs.
- **Test:** `tests/finds/placement/test_newcomers_take_a_waiting_phones_place.py`, marked.
