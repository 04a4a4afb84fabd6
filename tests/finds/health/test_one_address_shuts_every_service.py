"""N25. A gate's kernel refuses one service's address. The gate then took no phones for any service of that family.
A preloaded library stands for the kernel, and refuses each request for an address that names that one."""

import socket
import subprocess

from conftest import eventually
from gate_kit import fates
from hosts import BACKENDS, IPV4, PHONES
from site_kit import MEDIA4, PORT, TRIGGER, site  # noqa: F401

HOST = BACKENDS[0]
REFUSER = """
#define _GNU_SOURCE
#include <errno.h>
#include <linux/rtnetlink.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
long sendto(int fd, const struct nlmsghdr* bytes, size_t size, int flags, const void* to, unsigned to_size) {
  const int adds = size > sizeof *bytes && bytes->nlmsg_len == size && bytes->nlmsg_type == RTM_NEWADDR;
  if (adds && memmem(bytes, size, (unsigned char[]){%d, %d, %d, %d}, 4)) return errno = EADDRNOTAVAIL, -1;
  return syscall(SYS_sendto, fd, bytes, size, flags, to, to_size);
}
""" % tuple(socket.inet_aton(MEDIA4))


@TRIGGER
def test_a_gate_serves_the_addresses_that_it_has(site, trigger, tmp_path):  # noqa: F811
    library = tmp_path / "refuser.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=REFUSER, text=True, check=True)
    site.start()
    site.environment |= {"LD_PRELOAD": str(library)} if trigger else {}
    site.start_gate(HOST)
    site.operate(f"backend add {HOST} --wait")
    site.operate(f"service add media --ipv4 {MEDIA4} --ports {PORT} --pool default")
    if trigger:
        eventually(lambda: "Cannot assign" in site.sh(HOST, "cat /run/windhover-gate.log"))
        assert MEDIA4 not in site.sh(HOST, "ip address show hover0")
    assert fates(site.calls(PHONES, [IPV4] * 5)) == {"works": 5}
