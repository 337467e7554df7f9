import os

from harness.services.workflow import run_case, set_up_case

set_up_case(revisions=["0579392", None, None])


def execute_case(cluster):
    """A run charges under 0579392, and the upgrade renames that step without a declaration. It must not charge again."""
    cluster.set_flag("outage")
    call_id = cluster.submit_booking("b1")
    cluster.wait_for_progress(call_id, "charged")
    cluster.set_flag("outage", False)
    cluster.deploy_release(2)
    cluster.send_signal(call_id, "approval", "yes")
    print(cluster.wait_for_result(call_id, 8))
    return ["charge"], sorted(os.listdir("flags"))


run_case(execute_case)
