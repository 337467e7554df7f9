from harness import IS_CONTROL, wait_until
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    if IS_CONTROL:
        cluster.send_to_booking("call")
    else:
        cluster.require_state(cluster.submit_booking("b1"), "done")
    has_warning = lambda: any("WARN" in line and "baggage" in line for node in cluster.nodes for line in open(f"{node}.log"))
    return "warning: True", f"warning: {bool(wait_until(has_warning, 3))}"


run_case(execute_case)
