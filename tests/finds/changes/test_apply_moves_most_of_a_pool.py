"""A6, api.md: unforced, an `apply` "may take at most half of the active weight out of service. That holds for the fleet
and for each service."
Trigger: the file lacks the `pool` line for three of media's four backends. In the control it omits those backends.
The rule counts only backends that stop being active, so three quarters of media's weight go to another service.
"""

from commands_kit import CASES, Services, backend_list


@CASES
def test_an_apply_cannot_take_three_quarters_of_a_services_backends(lab, tmp_path, trigger):
    fleet = Services(lab, tmp_path, backends=7)
    chat, media = fleet.addresses[:3], fleet.addresses[3:]
    fleet.add_media(*media)
    entries = {address: {} for address in chat + (media[1:] if trigger else [])} | {media[0]: {"pool": "media"}}

    done = fleet.cli("apply", fleet.write("backends.toml", backend_list(entries)))
    left = fleet.service("media")["listeners"][0]["serving"]
    assert done.returncode == 1 and "half" in done.stderr and left == 4, (
        f"BROKEN: `apply` exited {done.returncode}, and media has {left} of its 4 backends")
