from harness import IS_CONTROL
from harness.services.workflow import FINAL_STATES, run_case, set_up_case

set_up_case()


def execute_case(cluster):
    cluster.set_flag("fail-once")
    failed_status = cluster.require_state(cluster.submit_booking("b1", ordering_key="" if IS_CONTROL else "b1"), "failed")
    status = cluster.wait_for_result(failed_status["redriven_as"], timeout=35)
    return "a final state", "a final state" if status["state"] in FINAL_STATES else f"{status['state']}: {status['error']}"


run_case(execute_case)
