# The firewall's rules were read too often, and twice wrongly

- **Found by:** A model tester, with rules shaped like those of ufw, firewalld, Docker and kube-proxy.
- **Promise:** C10.
- **How it showed:** 50,000 rules that changed each second took half a core, on the thread that mends the host's setup. A rule that counted only invalid packets passed for a [limit on SYNs](../second-syn.md).
  A reader that was not root missed a limit in `iptables-legacy`.
- **Cause:** Each change was followed by a whole listing. A rule's test of state was ignored. Legacy tables were known by their modules, which a kernel that has them built in does not show.
- **Test:** `tests/unit/firewall_watch_test.cpp`.
- **Status:** Fixed. The reader rests 200 microseconds for each rule, and the whole gate takes 7% of a core. Its last verdict holds meanwhile, or such a host would never play a second SYN.
  The gate's programs now find legacy tables among the kernel's hooks, which takes no rights. `test_single_syn_slows_bbr.py` tests that.
