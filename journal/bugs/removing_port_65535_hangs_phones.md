# Removing port 65535 hangs its IPv6 phones

- **Found by:** A model tester, by running the operator's commands in random order under traffic.
- **Promise:** C11 and C1.
- **How it showed:** After an unforced `hover settings --remove-ports 65535`, none of that port's 10 IPv6 phones was answered in 15 s. Its IPv4 phones were, as were all on port 65534.
- **Cause:** No routing rule can name port 65535, so a service that has it gets another IPv6 rule. `Wiring::plan` chooses by the gate's tables, which list only the ports that take new connections. The removal brings back the rule by port, and the replies miss `hover0`.
- **Fix:** The choice also goes by the ports that the set still carries.
- **Test:** `tests/finds/changes/test_removing_port_65535_hangs_phones.py`.
