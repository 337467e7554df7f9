import os, sys
sys.path.append(os.path.join(os.path.dirname(__file__), "../../harness/retries"))
from cases import build_redrive_case
from cluster import IS_CONTROL, run_case

run_case(build_redrive_case("abort-alert" if IS_CONTROL else "abort-alert-row"))
