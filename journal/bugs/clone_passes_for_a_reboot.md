# A clone with the same machine ids passed for a reboot

- **Found by:** Reading, when wills were built.
- **How it showed:** In a unit test. A clone took a backend's address, Ethernet address and firmware ids. As soon as the original's gate was silent for 2.5 s, as in a restart, its heirs reset its live clients.
- **Cause:** Heirs forgot that they had heard both at once.
- **Fix:** A gate tells heirs how long it has run, and each will has its sender's clock. Once the original has been heard after the other began, those ids prove no reboot of it any more (`gate/resets/succession.hpp`).
- **Cost:** If that original does reboot later, its idle clients wait for a forced removal.
- **What is left:** An original that is unheard from before the clone's gate starts. In one run a machine crashes and boots with an empty disk. In another it is cut off, and its clone boots. Every node gets the same packets, for as long as the cut lasts, so waiting tells nothing.
  A last serial on the disk would expose a clone of an old snapshot, but not one of a clean image, and would take a power cut for a clone.
  Acting only on removals would spare these clients, and leave every rebooted backend's idle ones offline. It would not save those that speak, since the clone has their address and resets them itself.
- **What failed:** [Heirs that act only on removals](../experiments/heirs-ignore-reboots.patch). The marked test then passes. But on the real programs none of a rebooted backend's 20 idle clients was reset, where the manual promises all. That trades a rare clone for every ordinary reboot.
  No sign on the disk would do instead. A hypervisor that restarts an isolated host's machine elsewhere gives the clone the same ids and the same disk, up to its last write.
- **Test:** `Heirs.NorDoesOneWithTheSameIdsThatRanBesideTheOriginal`. `Heirs.NorDoesOneThatCopiesTheMachinesIdsToo` stays marked.
