"""A restarted gate began to answer, and then fell silent for as long as it waited for the kernel's network lock to set
up its host. Phones that needed a lookup waited too. The real lock would stop every other test, so a preloaded library
makes the gate wait instead, in a call that takes that lock."""

import subprocess

from conftest import eventually
from gate_kit import TRIGGER, fates, fleet  # noqa: F401

HELD_LOCK = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <linux/if_tun.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>
int wait_then_ioctl(int fd, unsigned long request, void* argument) __asm__("ioctl");
int wait_then_ioctl(int fd, unsigned long request, void* argument) {
  if (request == TUNSETIFF) {
    mkdir("reached", 0700);
    while (access("held", F_OK) == 0) usleep(10000);
  }
  return ((int (*)(int, unsigned long, ...))dlsym(RTLD_NEXT, "ioctl"))(fd, request, argument);
}
"""


@TRIGGER
def test_a_restarted_gate_answers_lookups_while_it_waits_for_the_network_lock(fleet, tmp_path, trigger):  # noqa: F811
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tmp_path / "lock.so", "-xc", "-"], input=HELD_LOCK.encode(),
                   check=True)
    site = fleet(balancers=2)
    calls = site.answered(site.phones(40, timestamps=False))
    site.lab.do("kill", "gate:0")
    if trigger:
        (tmp_path / "held").touch()
    site.lab.popen("backend:0", "sh", "-c", f"cd {tmp_path}; LD_PRELOAD=./lock.so exec {site.gate_command()} 2>&1")
    eventually((tmp_path / "reached").exists, 60)

    # They outrun their claims, so each needs a lookup.
    assert all(call.ask("x" * 40_000)[0] == call.backend for call in calls for _ in range(2))
    site.lose_balancer()
    found = fates(calls, patience_s=20)
    (tmp_path / "held").unlink(missing_ok=True)
    eventually(lambda: site.gate_metric(0, "accepting") == 1, 60)
    assert found == {"works": len(calls)}, f"BROKEN: while their gate waited for the lock, phones met {found}"
    assert site.gate_metric(0, "lookups_total") > 0
