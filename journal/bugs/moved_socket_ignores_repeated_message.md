# A moved socket ignores a repeated message

- **Found by:** A model tester, on 0.6.0.
- **Promise:** C1, N19.
- **How it showed:** A phone missed an ACK while its socket was moved. It was still repeating that message 30 s later.
- **Cause:** The gate lets a segment lag by at most what the socket has received, and a restored socket counts from zero.
- **Fix:** A restored socket is judged as any long-lived one is.
- **Test:** `tests/finds/tcp/test_moved_socket_ignores_repeated_message.py`.
