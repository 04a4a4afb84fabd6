"""Keeps one lab's balancers from holding up every other lab as they start and stop.

All namespaces share one table of up to 48 XDP programs, the dispatcher. Linux waits for an RCU grace period after each
change to it, with the network lock held, and on a busy machine that can take a second. Once the table is full, further
programs leave it unchanged and are reached by an indirect call. So this fills it, with programs on idle devices in a
namespace of their own. journal/network-lock.md has the measurements.
"""

import ctypes
import fcntl
import os
import socket
import struct
import subprocess
import sys

SLOTS = 48
TUNSETIFF, IFF_TAP, PROGRAM_TYPE_XDP = 0x400454CA, 2, 6
RETURN_XDP_PASS = bytes.fromhex("b700000002000000 9500000000000000")


def take_slot(bpf, device):
    """The device and its program end with this process."""
    fcntl.ioctl(os.open("/dev/net/tun", os.O_RDWR), TUNSETIFF, struct.pack("16sH22x", device.encode(), IFF_TAP))
    program = bpf.bpf_prog_load(PROGRAM_TYPE_XDP, b"placeholder", b"MIT", RETURN_XDP_PASS, ctypes.c_size_t(2), None)
    assert program >= 0 and bpf.bpf_xdp_attach(socket.if_nametoindex(device), program, 0, None) == 0


def fill_dispatcher():
    """Returns the process that keeps it full."""
    holder = subprocess.Popen(["unshare", "--net", sys.executable, __file__], stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE)
    assert holder.stdout.readline() == b"full\n", "the XDP dispatcher could not be filled"
    return holder


if __name__ == "__main__":
    for slot in range(SLOTS):
        take_slot(ctypes.CDLL("libbpf.so.1"), f"slot{slot}")
    print("full", flush=True)
    sys.stdin.read()
