# A restart made a balancer without BFD pass for one with traffic

- **Found by:** A model tester, on d41aba9.
- **How it showed:** Two balancers' BFD was blocked at the router, and they read "no router sends to it". After a restart they read as ready. The third then yielded to them for an unused port, the router had no balancer, and all 30 phones hung.
- **Cause:** `RouterWatch` took a BGP session alone for traffic until its process had had a BFD session. The template `windhover_tracking_router` has no hold time, so its session also outlasts any cut.
- **Fix:** A balancer that has had BFD tells its peers, in `HasBfd`. For a minute after hearing that, a peer needs BFD or packets too, unless another program on its host answers the routers' BFD.
- **Considered:** A note on disk would miss a new host whose BFD never came up, and would outlast a router's giving BFD up.
- **Cost:** One more message to 16 peers a greeting. Where only some balancers' routers use BFD, the others read as ready only while packets come.
- **What is left:** A balancer that has heard no peer with BFD still goes by BGP alone.
- **Test:** `tests/finds/withdrawal/test_restart_hides_a_dead_bfd.py`, and `BgpAlone.*`.
