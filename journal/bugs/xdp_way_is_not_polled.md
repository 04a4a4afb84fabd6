# Polls took another device than XDP's frames

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With the router's way cut, 11 to 18 of 40 phones hung, and nothing was detoured.
- **Cause:** XDP returns a frame to the router that brought it, and polls follow the host's routes.
- **Fix:** The balancer asks its host for the route to each next hop, and XDP passes up what would leave by another device. A lookup of the route for each frame would cost more than all else that XDP does. Still open: two routers on one device, of which the host's routes use only one.
- **Test:** `tests/finds/paths/test_xdp_way_is_not_polled.py`.
- **Cost:** Those packets go through the threads. A change of route is noticed in 2 s at 1,800 backends.
