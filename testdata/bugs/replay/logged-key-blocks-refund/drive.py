import os, sys
sys.path.append(os.path.join(os.path.dirname(__file__), "../../harness/retries"))
from cases import build_refund_case
from cluster import IS_CONTROL, run_case

run_case(build_refund_case("refund-constant" if IS_CONTROL else "refund-logged-key"))
