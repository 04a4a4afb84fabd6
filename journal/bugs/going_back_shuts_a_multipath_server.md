# Going back to 0.5.0 shut a server that listens with Multipath TCP

- **Found by:** Reading the changelog, which gave the step that prevents it.
- **Cause:** A gate of 0.5.0 cannot serve such a listener, and nothing checked that the step had been taken.
- **Fix:** On a gate's host with such a listener, the package's `postrm` fails for an older release, and dpkg undoes the change. `prerm` would not do, since dpkg then runs the other package's, which succeeds. 0.5.0 has no `postrm`.
- **Test:** `tests/finds/upgrade/test_going_back_shuts_a_multipath_server.py`.
- **Cost:** Any Multipath listener on the host counts, as in the manual's step. A host without `ip` and `ss`, or without the package, is not guarded.
