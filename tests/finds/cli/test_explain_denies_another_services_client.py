"""A12, operations.md: "To follow one client, give its address to `hover explain`. It names the backend that holds the
connection". traffic.md says to check a source of `hover top` in that way, since it may be forged.
Trigger: the phone is connected to `media`. Only the default service is searched, and the answer does not say so: it is
"No backend holds a connection of this phone."
"""

from commands_kit import CASES, CHAT_PORT, MEDIA_PORT, Phones, Services, served, within


@CASES
def test_explain_does_not_deny_a_connection_that_is_open(lab, tmp_path, trigger):
    fleet = Services(lab, tmp_path)
    fleet.add_media(fleet.addresses[1])
    phones = Phones(fleet.lab)
    service, door = ("media", (fleet.media, MEDIA_PORT)) if trigger else ("default", (fleet.chat, CHAT_PORT))
    assert served(phones.dial(3, *door)) == 3
    source = phones.names[0][0]
    assert source in fleet.must("top")
    assert within(10, lambda: fleet.must("explain", source, "--service", service).count("Held by") >= 3)

    said = fleet.must("explain", source)
    assert "Held by" in said or "default" in said, f"BROKEN: the phone has 3 connections, and explain says {said!r}"
