import os, sys
sys.path.append(os.path.join(os.path.dirname(__file__), "../../harness/retries"))
from cases import build_replaced_step_case
from cluster import run_case

run_case(build_replaced_step_case("child"))
