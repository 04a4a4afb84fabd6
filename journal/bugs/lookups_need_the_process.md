# Lookups wait while a gate's process is down

- **Found by:** Reading. It was a stated limit of 0.6.0.
- **Promise:** C3.
- **How it showed:** A gate was killed, and its balancer was restarted. A client without timestamps then hung. With the gate's process up it went on.
- **Cause:** Only the process answers lookups. It also joins fragments, raises a shrunk buffer, and keeps the programs ahead of another's filter.
- **Test:** `tests/finds/gate/test_lookups_need_the_process.py`.
- **Status:** Open, and no fix has been built. The wait ends when the process is back. The programs would have to answer a signed query, and a new balancer would have to ask gates whose claims it has never heard. Pinning the link that overtakes another's filter would hide an older release's filter after going back.
