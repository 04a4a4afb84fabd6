# TCP's backoff makes a cut of 7 s a wait of over 10 s (open)

- **Found by:** The record checks.
- **How it shows:** A client that speaks as its backend is cut off tries again after about 6 s, and then after 13.
- **Cause:** Nothing tells the client that the way is open again. A plain server has the same wait.
- **On paper:** The gate cannot prompt it, since TCP repeats nothing for an ACK that acknowledges nothing new. A balancer could keep each flow's last packet for a silent gate and send it later. But it holds none for over 3 s, because a late packet may meet the port's next connection.
- **Test:** `tests/finds/balancer/test_backoff_lengthens_a_cut.py`, marked.
- **Status:** Open. No fix has been built.
