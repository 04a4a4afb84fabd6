"""B6, B8, N28. Each way of ending connections, against each way of calling it off, while the gate cannot hear of that.
Nothing may be reset once the command has succeeded. `CalledOff` in tests/unit/control_word_test.cpp adds restores."""

import time

import pytest
from conftest import eventually
from resets_kit import Phones, address, server

IT = address(0)
ORDERS = {"drain": ["backend", "drain", IT, "--deadline-s", "1"],
          "spread": ["backend", "drain", IT, "--deadline-s", "60", "--spread-s", "60"],
          "removal": ["backend", "remove", IT, "--deadline-s", "1"],
          "force": ["backend", "remove", IT, "--force"],
          "service": ["service", "remove", "media", "--force"]}
REPRIEVES = {"undrain": ["backend", "undrain", IT],
             "add": ["backend", "add", IT],
             "later": ["backend", "drain", IT, "--deadline-s", "600", "--spread-s", "0"],
             "service": ["service", "add", "media"],
             "apply": ["apply"]}
PAIRS = [("drain", "undrain"), ("drain", "later"), ("spread", "apply"), ("spread", "later"), ("removal", "undrain"),
         ("force", "add"), ("service", "service"), ("service", "apply")]
LIST = """[[service]]\nname = "media"\nipv4 = "{}"\nipv6 = "{}"\nports = [{}]\n""" + "".join(
    f'[[backend]]\naddress = "{address(index)}"\nstate = "active"\n' for index in (0, 1))


def strike(lab, fault):
    """The gate is out of touch for longer than the answer takes. One that restarts has the order on its disk."""
    if fault == "paused":
        return lab.do("pause", "gate:0", "for_s=4")
    lab.do("partition", "backend:0", "from=control:all,balancer:all", "for_s=4")
    if fault == "restarted":
        lab.do("kill", "gate:0", "for_s=0.1")


@pytest.mark.parametrize("fault", ["cut", "paused", "restarted"])
@pytest.mark.parametrize("order, reprieve", PAIRS)
def test_nothing_is_reset_after_the_answer(lab, tmp_path, order, reprieve, fault):
    lab = lab(balancers=1, backends=1, spare_backends=1, serve=server())
    media = lab.sh("phone", "echo $HOVER_SPARE_VIP4 $HOVER_SPARE_VIP6 $HOVER_PORT").split()
    (tmp_path / "list.toml").write_text(LIST.format(*media))
    lab.hover("service", "add", "media", "--ipv4", media[0], "--ipv6", media[1], "--ports", media[2])
    phones = Phones(lab)
    phones.dial(1000, "SPARE_VIP")
    lab.hover("backend", "add", address(1))
    lab.hover(*ORDERS[order])
    eventually(phones.resets)

    strike(lab, fault)
    assert phones.load(), "every phone was reset before the order was called off"
    lab.hover(*REPRIEVES[reprieve], *([tmp_path / "list.toml"] if reprieve == "apply" else []))
    answered = time.monotonic()
    time.sleep(4)
    late = [at - answered for at, _ in phones.resets() if at > answered + 0.2]
    assert not late, f"BROKEN: {len(late)} phones were reset, up to {max(late):.1f} s after the answer"
