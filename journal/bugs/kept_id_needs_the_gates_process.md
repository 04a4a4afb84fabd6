# Phones with a contested id hung while their gate's process was down

- **Found by:** The model that wrote the records, on c9ce962.
- **Promise:** C1.
- **How it showed:** A join gave a backend another id, and its gate's process was down. A balancer that started then delivered none of its stamped packets.
- **Cause:** Only the gate's poll answers named the id that it kept. And a contested id is placed by lookup, which such a gate cannot answer, so knowing the id was not enough.
- **Fix:** The member's record has the id that its gate stamps with. A join sets it, and the controllers correct it from the gate's answers, which `hover log` shows as `keep_id`. A lookup falls to the id's silent bearer once the other has denied the packet. If both are silent, [their programs answer](lookups_need_the_process.md#the-fix).
- **Test:** `Recovered.ABalancerLearnsAKeptIdWhileItsGatesProcessIsDown` and `LateCopies.TheSetFollowsTheIdThatAGateStampsWith`.
