"""D2, A3. Trigger: `remove --deadline-s 600` of two backends of three is refused with "or force it". With `--force`
added the deadline is dropped without a word, and their phones are cut off at once. The control drains them first.
"""

import time

from operator_kit import CASES, Fleet, Phones, served


@CASES
def test_a_removal_with_a_deadline_ends_nothing_before_it(lab, tmp_path, trigger):
    fleet = Fleet(lab, tmp_path, backends=3)
    phones = Phones(fleet.lab)
    assert served(phones.dial(60)) == 60
    two = [fleet.lab.address(f"backend:{index}") for index in range(2)]
    remove = ["backend", "remove", *two, "--deadline-s", "600"]
    assert fleet.cli(*remove).returncode == 1

    if not trigger:
        fleet.lab.hover("backend", "drain", *two)
    fleet.cli(*remove, *(["--force"] if trigger else []))
    time.sleep(3)
    answers = phones.ask()
    assert served(answers) == 60, f"BROKEN: 3 s into a deadline of 600 s: {answers}"
