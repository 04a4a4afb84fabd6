# `--wait` passed a backend that no balancer hears

- **Found by:** A model tester, on e2170fb.
- **How it showed:** A backend was cut off from both balancers, and not from the controllers. `add --wait` and `undrain --wait` succeeded, its health read `up`, and the only other backend was drained without `--force`. None of 30 new phones was served.
- **Cause:** Balancers named only the gates that answer on port 6081 and not on 6080. One that answers on neither was judged by the controller's own polls.
- **Fix:** Balancers send the controllers the bitmap of gates in reach that they already send their peers. `serving` needs a balancer's yes from the last second of the trial. After 2 s of nothing but no, while the controller hears the gate, it ails with `cut_off`.
- **Options that lost:** A list of silent gates in the report. It is capped at 200, and no complaint yet is no evidence: a slow balancer would have let the wait pass.
- **Cost:** One datagram a second from each balancer to each controller. While a balancer of an earlier release is up, reach is not judged.
- **Test:** `tests/finds/cli/test_wait_passes_unreachable_backend.py`.
