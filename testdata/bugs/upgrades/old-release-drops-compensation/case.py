from harness import IS_CONTROL, wait_until
from harness.services.workflow import run_case, set_up_case

set_up_case(revisions=[None, None])


def execute_case(cluster):
    cluster.deploy_release(2)
    call_id = cluster.submit_booking("b1")
    cluster.wait_for_progress(call_id, "awaiting approval")
    cluster.deploy_release(1)
    if not IS_CONTROL:  # In the control, the cancel follows the second deploy of release 2.
        print("cancel:", cluster.send_to_booking("cancel", id=call_id))
    cluster.deploy_release(2)
    if IS_CONTROL:
        print("cancel:", cluster.send_to_booking("cancel", id=call_id))
    wait_until(lambda: "refund" in cluster.list_effects("payments", "b1"), 15)
    print("log lines about hooks:", [line for node in cluster.nodes for line in open(f"{node}.log") if "hook" in line or "compensat" in line])
    return ["charge", "refund"], cluster.list_effects("payments", "b1")


run_case(execute_case)
