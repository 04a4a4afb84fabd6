# TCP's backoff makes a cut of 7 s a wait of over 10 s (open)

- **Found by:** The record checks.
- **How it shows:** A client that speaks as its backend is cut off tries again after about 6 s, and then after 13.
- **Cause:** Nothing tells the client that the way is open again. A plain server has the same wait.
- **What failed:** [Prompting a Linux client](../experiments/tcp_prompts.py) after a cut of 7.5 s. Its next try came 5.9 s later with no prompt, 6.0 s after four duplicate ACKs, and 6.2 s after a window that closed and opened.
  Answering each lost segment with an ICMP "host unreachable" did work, at 0.03 s, since Linux then undoes its backoff (RFC 6069). But the client sent 36 tries in place of 7, and a dead backend's clients would keep that up until they were reset. A balancer would also have to call a gate unreachable that is only silent, and may be serving. So that was not built into it.
- **On paper:** A balancer could keep each flow's last packet for a silent gate and send it later. But it holds none for over 3 s, because a late packet may meet the port's next connection.
- **Test:** `tests/finds/withdrawal/test_backoff_lengthens_a_cut.py`, marked.
- **Status:** Open.
