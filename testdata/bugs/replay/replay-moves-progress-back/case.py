import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    call_id = cluster.submit_booking("b1")
    cluster.wait_for_progress(call_id, "awaiting approval")
    watch = ThreadPoolExecutor().submit(cluster.send_request, cluster.get_leader("booking"), "watch", id=call_id)
    time.sleep(1 if IS_CONTROL else 7)  # After 5 s the wait leaves memory, so the signal starts a new attempt.
    cluster.send_signal(call_id, "approval", "yes")
    return ["awaiting approval"], watch.result()


run_case(execute_case)
