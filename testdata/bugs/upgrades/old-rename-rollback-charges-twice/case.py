import os

from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow import run_case, set_up_case

set_up_case(revisions=["0579392", None, None])


def execute_case(cluster):
    """Under 0579392 a step fails, is renamed, and charges. The upgrade has the first name again. With CONTROL=1, it keeps the second."""
    cluster.set_flag("outage")
    call_id = cluster.submit_booking("b1")
    wait_or_raise(lambda: "503" in cluster.get_status(call_id)["error"], 30, "the error of the first name")
    cluster.set_flag("renamed")
    cluster.deploy_release(1)
    cluster.wait_for_progress(call_id, "charged")
    cluster.set_flag("outage", False)
    cluster.set_flag("renamed", IS_CONTROL)
    cluster.deploy_release(2)
    cluster.send_signal(call_id, "approval", "yes")
    print(cluster.wait_for_result(call_id, 8))
    return ["charge-deposit"], sorted(name for name in os.listdir("flags") if name.startswith("charge"))


run_case(execute_case)
