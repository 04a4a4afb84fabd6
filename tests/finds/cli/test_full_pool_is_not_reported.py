"""N12 and A17, operations.md: when all backends are at their caps, `status` says FULL and `WindhoverPoolFull` fires.
The gauge that it reads is "Pools in which every backend is at its cap".
Trigger: the fleet has a second pool. One backend with room anywhere, even in a pool that no service names, hides
that the service takes no client.
"""

from conftest import eventually
from commands_kit import CASES, CHAT_PORT, Phones, Services, served, within


@CASES
def test_a_pool_whose_backends_are_all_at_their_caps_is_reported(lab, tmp_path, trigger):
    fleet = Services(lab, tmp_path, backends=3 if trigger else 2)
    capped = fleet.addresses[:2]
    if trigger:
        fleet.add_media(fleet.addresses[2])
    fleet.must("backend", "add", *capped, "--max-connections", "10")
    phones = Phones(fleet.lab, patience_s=2)
    eventually(lambda: phones.dial(10, fleet.chat, CHAT_PORT) and all(fleet.backend(one)["full"] for one in capped), 40)
    assert served(phones.dial(20, fleet.chat, CHAT_PORT)) == 0

    is_told = within(5, lambda: "FULL" in fleet.must("status")
                     and "hover_controller_full_pools 1" in fleet.metrics("control:0"))
    assert is_told, "BROKEN: no new phone is served, and status says:\n" + fleet.must("status").split("\n\n")[0]
