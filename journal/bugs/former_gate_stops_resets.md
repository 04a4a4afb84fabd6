# The silent gate of a port's last connection stops the reset of its next

- **Found by:** The [independent check](../independent-check.md), on 15158a8, in one of its first ten runs on a busy machine.
- **How it showed:** A server aborted a download, and the phone did not take the RST. Its next packets reached that host, which bounced them. The port's last connection had been on another backend, whose gate was down. The phone was reset 2 s later, when that gate answered (C4).
- **Cause:** That gate still claimed the 5-tuple, and [a grave ranks below a claim](../ranking-evidence.md): the claim may be for a later connection, which is alive.
- **Options that lost:** To let a grave and a tracking entry outvote a silent claimant is the chance for which the second attempt at [silent_gate_stops_resets](silent_gate_stops_resets.md) was taken out. An exact match of both numbers would be proof, but a lookup's answer cannot say that, and no code was tried.
- **What is left:** The check's rule was right by C4, so this is a loosening. It now counts, and does not judge, a packet that came while such a gate was down. The phone's next packet is judged as before, and a forgery just outside that limit must be caught. A second reader found the first version too wide, since a stamped packet is reset from the grave, and that was taken out of it. It still covers a port whose last connection closed in good order. The strict rule is the test below.
- **Fix:** The grave's gate is shown the packet, and resets it if it acknowledges the grave's exact number, which a stranger does once in 2^32.
- **Test:** `tests/finds/record/test_former_gate_stops_resets.py`.
- **Status:** Fixed.
