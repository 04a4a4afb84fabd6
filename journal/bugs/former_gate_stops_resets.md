# The silent gate of a port's last connection stops the reset of its next

- **Found by:** The [independent check](../independent-check.md), on 15158a8, in one of its first ten runs on a busy machine.
- **How it showed:** A server aborted a download, and the phone did not take the RST. Its next packets reached that host, which bounced them. The port's last connection had been on another backend, whose gate was down. The phone was reset 2 s later, when that gate answered (C4).
- **Cause:** That gate still claimed the 5-tuple, and [a grave ranks below a claim](../ranking-evidence.md): the claim may be for a later connection, which is alive.
- **Options that lost:** To let a grave and a tracking entry outvote a silent claimant is the chance for which the second attempt at [silent_gate_stops_resets](silent_gate_stops_resets.md) was taken out. An exact match of both numbers would be proof, but a lookup's answer cannot say that, and no code was tried.
- **Fix:** The grave's gate is shown the packet, and resets it if both numbers fit the grave and one is exact, which a stranger's is once in 2^32.
- **The first fix was half of one.** It asked for the exact acknowledgement, which a phone that has missed the server's last bytes cannot give, and that was the case that the check had found. An excuse in the independent check hid this for a release. Taking the excuse out showed it.
- **Test:** `tests/finds/resets/test_former_gate_stops_resets.py`.
- **Status:** Fixed.
