"""The scenarios of storage.sh. Each has its own cluster."""

import signal
import sys

from benchmarks.storage import imports, size, writes
from reproductions.harness import CaseContext

SCENARIOS = {
    "updates": writes.measure_updates,
    "inserts": writes.measure_inserts,
    "bulk_statements": writes.measure_bulk_statements,
    "outage": writes.measure_outage,
    "import": imports.measure_import,
    "size": size.measure_size,
}

if unknown_names := set(sys.argv[1:]) - set(SCENARIOS):
    sys.exit(f"unknown scenarios {sorted(unknown_names)}; expected some of {list(SCENARIOS)}")
signal.signal(signal.SIGTERM, signal.default_int_handler)
for name in sys.argv[1:] or SCENARIOS:
    with CaseContext(name, False, None) as context:
        SCENARIOS[name](context)
