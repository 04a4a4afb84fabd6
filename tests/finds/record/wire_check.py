#!/usr/bin/python3
"""record_check.py, with a record of every SYN, SYN-ACK and RST on the wire, and the checks that this allows.

    wire_check.py HOVER_LAB SEED SECONDS [--firewall yes|no] [--faults single|storms] [flags of record_check.py]

The wire shows which backend answered a call and which reset it, so only that backend's crash or deadline is an excuse.
A firewall on the backends makes the gates splice. A storm strikes balancers, gates and controllers at once.
"""

import collections
import ipaddress
import os
import random
import signal
import socket
import struct
import subprocess
import threading
import time

import record_check as base
from record_check import EQUALS, LOAD_BYTE, LOAD_HALF, now

SYN, RST, ACK, HAS_BITS, REPLY_AT = 2, 4, 16, 0x45, 42
PHONES = "100.64.", "2001:db8:1:"  # A gate calls its server too, from the service's address.
NOTICES_S = 1.5  # A server has noticed a socket's end by then.
FIREWALL = """table inet host { chain in { type filter hook input priority 0;
    meta l4proto tcp ct state invalid drop; ct state established,related accept; }; }"""


def wall_clock_lead():
    """A thread can be held up between the two readings, which only adds to their difference."""
    return min(-now() + time.time() for _ in range(100))


def tap(log, what, device, direction, start, ipv6, to_phone, **notes):
    """Notes the real phones' SYNs, SYN-ACKs and RSTs, whose IP header is at `start`."""
    size, tcp = (16, start + 40) if ipv6 else (4, start + 20)
    phone = start + (8 if ipv6 else 12) + (size if to_phone else 0)
    link = base.filtered_link(device, direction, (LOAD_HALF, phone + size - 4, EQUALS, 0x6440),
                              (LOAD_BYTE, start + (6 if ipv6 else 9), EQUALS, socket.IPPROTO_TCP),
                              (LOAD_BYTE, tcp + 13, HAS_BITS, SYN | RST))
    link.setsockopt(socket.SOL_SOCKET, 33, 8 << 20)  # SO_RCVBUFFORCE
    link.setsockopt(socket.SOL_SOCKET, 35, 1)  # SO_TIMESTAMPNS, since this thread may be late.
    lead = wall_clock_lead()
    while True:
        try:
            frame, stamps, *_ = link.recvmsg(256, 64)
        except OSError:  # The lab is going down.
            return
        seconds, nanoseconds = struct.unpack("qq", stamps[0][2])
        source, destination, seq, ack, _, flags = struct.unpack_from("!HHIIBB", frame, tcp)
        if frame[start] >> 4 == (6 if ipv6 else 4):
            log(what, t=seconds - lead + nanoseconds / 1e9, seq=seq, ack=ack, flags=flags,
                address=str(ipaddress.ip_address(frame[phone:phone + size])),
                port=destination if to_phone else source, **notes)


def fork_taps(log, taps, outlives=False, **notes):
    parent = os.getpid()
    if os.fork() != 0:
        return
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    for what, device, direction, start, to_phone in taps:
        for ipv6 in False, True:
            threading.Thread(target=tap, args=(log, what, device, direction, start, ipv6, to_phone), kwargs=notes,
                             daemon=True).start()
    while outlives or os.getppid() == parent:
        time.sleep(0.2)
    os._exit(0)


def make_storms(do, log, seed, faults_end, floods):
    draw = random.Random(f"{seed} storms")

    def fault(delay, seconds, action, node, *words):
        time.sleep(delay)
        began = now()
        try:
            is_death = action in ("kill", "crash")
            do(action, node, *([] if is_death else [*words, f"for_s={seconds:.2f}"]))
            struck = now() + (1 if action == "stop" else 0)
            time.sleep(seconds)
            if is_death:
                do("start", node, *words)
            log("fault", began=began, struck=struck, action=action, node=node, words=words)
        except subprocess.SubprocessError as error:
            log("trouble", text=f"{action} {node}: {getattr(error, 'stderr', error)}")

    while now() < faults_end - 7:
        disk, faults = "disk=" + draw.choice(["kept", "empty", "old"]), []
        for count, choices in (
                (3, [("kill", "balancer", disk), ("crash", "balancer", disk), ("pause", "balancer"),
                     ("stop", "balancer"), ("partition", "balancer", "from=control:0-2")]),
                (6, [("kill", "gate", disk), ("pause", "gate"), ("kill", "backend", "disk=kept"),
                     ("partition", "backend", f"from=balancer:{draw.randrange(3)}"),
                     ("partition", "backend", "from=control:0-2")]),
                (3, [("kill", "control", "disk=kept"), ("pause", "control")])):
            action, kind, *words = draw.choice(choices)
            victims = draw.sample(range(count), 2 if kind == "backend" else draw.choice([0, count - 1, count, count]))
            delay, seconds = draw.uniform(0, 2), draw.uniform(0.3, 3)
            faults += [(delay, seconds + draw.uniform(0, 1), action, f"{kind}:{index}", *words) for index in victims]
        threads = [threading.Thread(target=fault, args=each) for each in faults]
        for thread in threads:
            thread.start()
        if floods and draw.random() < 0.5:
            kind, flows = draw.choice(["syn", "syn", "ack", "rst"]), draw.choice([5_000, 40_000])
            do("flood", f"kind={kind}", f"flows={flows}", "for_s=2")
            log("flood", kind=kind, flows=flows)
        for thread in threads:
            thread.join()
        do("rehash")
        time.sleep(draw.uniform(2, 5))
    time.sleep(max(0, faults_end - now()))


class Record(base.Record):
    def find_owners(self):
        """A call's backend is the one whose SYN-ACK its phone took first."""
        super().find_owners()
        self.wire = collections.defaultdict(lambda: collections.defaultdict(list))
        for what in "phone_out", "phone_in", "gate_out":
            for entry in self.entries[what]:
                self.wire[entry["address"], entry["port"]][what].append(entry)
        for call in self.calls.values():
            wire = self.wire[call["address"], call["port"]]
            # Late copies of earlier calls' SYNs leave by the same device, so only a new number is this call's.
            old = {each["seq"] for each in wire["phone_out"] if each["t"] < call["t"]}
            isn = next((each["seq"] for each in wire["phone_out"] if each["flags"] & SYN and each["seq"] not in old
                        and each["t"] < call["ended"]), None)
            answers = lambda what: [each for each in wire[what] if each["flags"] & SYN  # noqa: E731
                                    and isn is not None and each["ack"] == (isn + 1) % 2**32]
            call["answers"], call["answer"] = answers("gate_out"), None
            # A reset can come before the phone's program has noticed that it is connected.
            if (call["connected"] or any(end["how"] == "ECONNRESET" for end in call["end"])) and (
                    taken := answers("phone_in")):
                call["answer"] = next((each for each in call["answers"] if each["seq"] == taken[0]["seq"]), None)
            if call["answer"]:
                self.figures["answerer_known"] += 1
                call["syns"] = [call["answer"]["node"]]

    def ending(self, call, until):
        """A deadline is no excuse for a connection that went on well after its drain was called off."""
        ending = super().ending(call, until)
        if ending == "deadline" and call["node"] and call["got"]:
            alive = call["read"][-1]["t"] if call["read"] else call["t"]
            if not any(drain["deadline"] <= min(until, drain["undone"]) and alive < drain["undone"] + 0.5
                       for drain in self.drains[call["node"]]):
                return None
        return ending

    def check_handshake(self, call):
        answer = call["answer"]
        if not answer:
            return
        if len({each["seq"] for each in call["answers"] if each["t"] < call["ended"]}) > 1:
            self.figures["answered_twice"] += 1
        if call["node"] not in (None, answer["node"]) and (call["read"] or call["greeted"]):
            self.breaks("C1 not on the backend that answered", call["t"], f"{answer['node']}: {self.describe(call)}")
        for drain in self.drains[answer["node"]]:
            if drain["acked"] < call["t"] and answer["t"] < drain["undoing"] and not drain["answer"].get("unconfirmed"):
                self.breaks("B7/D1 answered by a draining gate", call["t"], self.describe(call))

    def check_reset(self, call):
        """Any gate that once had the 5-tuple may tell a phone that its connection has gone, but only once it has."""
        if not call["connected"] or call["leaving"] or not call["end"] or call["end"][0]["how"] != "ECONNRESET":
            return
        wire, node = self.wire[call["address"], call["port"]], call["node"] or (call["answer"] or {}).get("node")
        resets = [each for each in wire["phone_in"] if each["flags"] & RST and call["t"] < each["t"] < call["ended"]]
        senders = {each["node"] for each in wire["gate_out"] if each["flags"] & RST and resets
                   and each["seq"] == resets[-1]["seq"] and call["t"] < each["t"] < call["ended"]}
        self.figures["resets_traced"] += bool(senders)
        if node and senders and node not in senders:
            self.figures["told_by_another"] += 1
            if self.ending(call, call["ended"]) != "crash" and any("gone" not in held for held in call["sockets"]):
                self.breaks("C1/C8 reset by another backend", call["ended"], f"{senders}: {self.describe(call)}")

    def closing_times(self):
        """A server that is busy with a late answer notices a socket's end up to a second after the phone does.
        An earlier reset, such as an heir's, left the socket open and says nothing of its end."""
        resets = {held["socket"]: call["ended"] for call in self.calls.values() for held in call["sockets"]
                  if call["end"] and call["end"][0]["how"] == "ECONNRESET"
                  and call["ended"] >= held.get("gone", base.NEVER) - NOTICES_S}
        return {name: min(held["gone"], resets.get(name, base.NEVER))
                for name, held in self.sockets.items() if "gone" in held}

    def check_sockets(self):
        """No port has more sockets than calls, and no socket is aborted but by its phone or a deadline."""
        dials = collections.Counter((call["address"], call["port"]) for call in self.calls.values())
        closing_times = self.closing_times()
        for held in self.sockets.values():
            dials[held["address"], held["port"]] -= 1
            if dials[held["address"], held["port"]] == -1 and held["address"].startswith(PHONES):
                self.breaks("C1/F1 more sockets than calls", held["t"], str(held))
            node = held["socket"].split("/")[0]
            if held.get("how") != "ECONNABORTED" or self.faults(held["gone"] - 1, held["gone"], node):
                continue
            closed = closing_times[held["socket"]]
            if not any(drain["deadline"] <= closed <= drain["undone"] + 0.5 for drain in self.drains[node]):
                self.breaks("D2/D4 socket closed outside a deadline", closed, str(held))

    def check_calm(self):
        """Once the faults are over, every call succeeds, and every balancer has the last set."""
        for call in self.calls.values():
            how = call["end"][0]["how"] if call["end"] else "hung"
            if call["habit"] == "burst" and not call["connected"]:
                self.breaks("H3 no connection in the calm", call["t"], f"{how}: {self.describe(call)}")
            # A phone's own last socket can still hold its port.
            if how not in ("done", "hung", "eof", "ECONNRESET", "EPIPE", "ENOTCONN", "ECONNREFUSED", "EADDRNOTAVAIL"):
                self.breaks("C1 strange error", call["t"], f"{how}: {self.describe(call)}")
        last = [each["answer"]["version"]["counter"] for each in self.entries["api"]
                if each.get("last") and "backends" in each["answer"]]
        held = {each["node"]: each["counter"] for each in self.entries["holds"]}
        if last and (len(held) != base.BALANCERS or set(held.values()) != {last[-1]}):
            self.breaks("B12 apart at the end", self.entries["over"][0]["t"], f"{held}, not {last[-1]}")

    def check(self):
        super().check()
        for call in self.calls.values():
            self.check_handshake(call)
            self.check_reset(call)
        self.check_sockets()
        self.check_calm()
        self.figures["firewalls"] = len(self.entries["firewall"])


def main(role, *arguments):
    base.__file__, base.Record = __file__, Record
    if role == "serve":
        node = os.environ["HOVER_NODE"]
        log = base.Log(arguments[0], f"wire-{node}")
        # A reply that a balancer is to relay has a label, as a phone's packet does.
        fork_taps(log, [("gate_out", "eth0", socket.PACKET_OUTGOING, at, True) for at in (REPLY_AT, base.INNER_AT)],
                  outlives=True, node=node)
        if os.environ.get("WIRE_CHECK_FIREWALL") == "yes":
            subprocess.run(["nft", FIREWALL], check=True)
            log("firewall", node=node)
    elif role == "phones":
        fork_taps(base.Log(arguments[0], "wire-" + os.environ["HOVER_NODE"]),
                  [("phone_out", "wan0", socket.PACKET_OUTGOING, 0, False),
                   ("phone_in", "wan0", socket.PACKET_HOST, 0, True)])
    elif role not in ("operate", "judge"):
        options = dict(zip(arguments[2::2], arguments[3::2]))
        os.environ["WIRE_CHECK_FIREWALL"] = options.pop("--firewall", "no")
        if options.pop("--faults", "single") == "storms":
            base.make_faults = make_storms
        arguments = [*arguments[:2], *(word for pair in options.items() for word in pair)]
    return base.main(role, *arguments)


if __name__ == "__main__":
    base.exit_with(main)
