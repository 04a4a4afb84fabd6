# One detour collapsed the lab

- **Found by:** A model tester, on 0.4.0.
- **How it showed:** With XDP, a one-way cut of one balancer from 12 of 200 backends kept over 170,000 of 300,000 connections waiting over 10 s, and balancers were withdrawn. One `ksoftirqd` was at 96% on a machine that was 60% idle.
  The same cut passed in threads, at a quarter of the load, and with `threaded` set on each balancer's device.
- **Cause:** The lab, by that evidence. A veth's queue is served by the core that woke it, until it is empty. A detour wakes one balancer's queue from another's, so they gather on one core. Balancers on hosts of their own share no core.
- **Fix:** A lab with a partition and over 100,000 packets a second sets `threaded`. Smaller ones do not, since a thread that waits for a core on a busy machine would lose hellos.
- **Measured:** At half scale on a machine that was 99% busy, 96 threads shared the work, none over 15% of a core, and no balancer was withdrawn. The lab itself dropped 155,000 packets and 3,099 connections waited over 10 s, so that run is no pass.
  Without the fix, that machine was too busy to reach the load, and the collapse did not show.
- **On a quiet machine:** At full size with XDP, 2e1dfd9 kept every promise in its one run: 300,000 connections, 225,000 packets a second, no false withdrawal, and a longest wait of 4.8 s.
- **Test:** `lab/scenarios/one-way-cut-at-load.toml`, which needs most of 32 quiet cores.
