"""pytest, with all its tests in one queue for the machine's cores. It takes pytest's own arguments.

    python3 tests/runner tests/finds/drain -k deadline
    python3 tests/runner --quick tests/finds/drain
"""

import sys

import pytest
from core_queue import CoreQueue

sys.exit(pytest.main(plugins=[CoreQueue()]))
