# A ready check asks for another URL than it was given

- **Found by:** A model tester, on a864eb9, by reading.
- **Promise:** H5.
- **How it showed:** With `--ready-check 'http://127.0.0.1:8080/ready?check=store&check=cache'`, the gate asked for `/ready?check=cache`. The given URL answered 503 for 10 s, and the gate went on taking phones. With the two parameters in the other order it stopped.
- **Cause:** `ReadyTarget::parse` (`src/daemon/gate/server/ready_check.cpp`) decodes the query into a map, from which `compose` (`src/os/http/http_client.cpp`) writes it again. By reading, that also sorts the parameters, turns `?full` into `?full=`, and turns a `%2F` in the path into a slash.
- **Fix:** The URL's path and query are sent as they were typed. The fuzzer then showed that `http://[::1]8080/ready` was read as port 80, so that is refused.
- **Test:** `tests/finds/health/test_ready_check_changes_its_url.py`.
