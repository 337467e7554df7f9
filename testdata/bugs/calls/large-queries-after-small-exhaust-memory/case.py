"""64 queries with responses of one byte precede the large ones."""
import os

from harness.build import run_other_case

os.environ["SMALL_QUERY_COUNT"] = "64"
run_other_case("calls/large-queries-exhaust-memory")
