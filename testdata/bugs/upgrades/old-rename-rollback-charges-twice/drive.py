import os

from cluster import IS_CONTROL, run_case, wait_until


def execute_case(cluster):
    """Under 0579392 a step fails, is renamed, and charges. The upgrade has the first name again. With CONTROL=1, it keeps the second."""
    cluster.set_flag("outage")
    call_id = cluster.submit_booking("b1")
    wait_until("the error of the first name", lambda: "503" in cluster.get_status(call_id)["error"])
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
