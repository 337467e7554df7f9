import os, sys
sys.path.append(os.path.join(os.path.dirname(__file__), "../../harness/retries"))
from cases import build_fallback_case
from cluster import IS_CONTROL, run_case

run_case(build_fallback_case("fallback-refused" if IS_CONTROL else "fallback-timeout"))
