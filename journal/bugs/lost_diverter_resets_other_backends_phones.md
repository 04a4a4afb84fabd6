# A gate on a balancer's host resets other backends' phones once its filter is gone

- **Found by:** A model tester, on 0.6.0.
- **Promise:** C1, K7, L11, N18.
- **How it showed:** The manual's steps for taking a gate away reset 187 to 200 of 200 phones of another backend. Deleting the device's qdisc under a running gate reset 116 to 199.
- **Cause:** The host still had the service's addresses, so its kernel answered the routers' packets. The manual deleted the filters before `hover0`, and the gate let out any RST.
- **Fix:** The manual deletes `hover0` first. On a balancer's host, a RST from no socket leaves only if a grave or a splice explains it.
- **Test:** `tests/finds/own_calls/test_lost_diverter_resets_other_backends_phones.py`.
- **Cost:** On such a host, the kernel no longer resets a phone that comes round the gate to a connection that the gate never saw end.
