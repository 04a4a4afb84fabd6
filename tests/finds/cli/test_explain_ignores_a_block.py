"""A12, operations.md: `hover explain` "lists what each balancer would do with its packets".
Trigger: the phone's address is blocked. Every balancer drops its packets, while explain says that each sends them to
the backend, and does not mention the block.
"""

from conftest import eventually
from commands_kit import CASES, CHAT_PORT, Phones, Services, served


@CASES
def test_explain_says_what_the_balancers_do_with_a_phones_packets(lab, tmp_path, trigger):
    fleet = Services(lab, tmp_path)
    phones = Phones(fleet.lab, patience_s=2)
    assert served(phones.dial(1, fleet.chat, CHAT_PORT)) == 1
    source, port = phones.names[0]
    fleet.must("block", "add", source if trigger else "198.51.100.7", "--for-s", "600")
    eventually(lambda: all("hover_balancer_blocked_prefixes 1" in fleet.metrics(f"balancer:{i}") for i in (0, 1)))

    is_served = served(phones.ask()) == 1
    said = fleet.must("explain", f"{source}:{port}")
    assert is_served == ("block" not in said.lower()), f"BROKEN: the phone gets no answer, and explain says:\n{said}"
