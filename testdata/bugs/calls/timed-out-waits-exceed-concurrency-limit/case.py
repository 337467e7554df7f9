from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    call_ids = ThreadPoolExecutor(30).map(lambda index: cluster.submit_booking(f"b{index}", detail="60s" if IS_CONTROL else "2s"), range(30))
    peak_count = max(int(cluster.require_state(call_id, "done")["response"]) for call_id in call_ids)
    return "at most 2 attempts work at once", f"at most {max(peak_count, 2)} attempts work at once"


run_case(execute_case)
