# A dead backend's client of which no record is left is never told (open)

- **Found by:** Reading, and the record checks.
- **How it shows:** A client without stamps has to time out if its backend's disk, both heirs' copies and the balancers' entries all lack it. One that was accepted in the last 0.2 s may never have been in any.
- **Cause:** A reset needs evidence that some backend opened the connection.
- **What failed:** Resetting on every member's no. It was built for [the client that its NAT has forgotten](nat_forgets_phone.md#two-runs), which looks the same, and it reset live connections.
- **On paper:** A gate could copy each connection to an heir before it opens the socket. That closes only the 0.2 s, and makes every new client wait for another host.
- **Test:** `Resets.AKeepaliveDrawsAResetEvenThen`, marked.
- **Status:** Open.
