# A lossy balancer that could not hear its peer stayed in service

- **Found by:** The simulation, in seed 91 of `--sick-paths`. 0.6.0 passed that seed, by leaving about 7 s after the fault.
- **How it showed:** One balancer of two lost 60% of what it sent, and its peer's messages to it took a dead path. It stayed, and a call waited over 10 s.
- **Cause:** It had only the referees' word that its peer did better, which must hold for a round and 3 s. That wait began again whenever a lost gate came back, and its own loss made gates come and go all the time.
- **Fix:** Gates that come back delay only a balancer that still lacks some. One that is behind while it reaches them all is behind by its own loss.
- **Cost:** None known.
- **Test:** `hover-sim --sick-paths --seed 91`, which `make test` runs.
