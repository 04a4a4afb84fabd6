# A container's calls keep another host's failing server in

- **Found by:** A model tester.
- **Promise:** N4.
- **How it showed:** One container called its own host three times as often as all phones called the service. A server that hung up on everyone then kept its share.
- **Cause:** The gate counted those calls as phones that it had served. So all other backends seemed to be behind, and none stood out.
- **Fix:** A connection that comes round the gate counts neither in its health nor in `opened`.
- **Test:** `tests/finds/own_calls/test_containers_calls_keep_a_failing_server_in.py`.
