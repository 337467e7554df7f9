from harness import wait_or_raise
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    cluster.set_flag("dock-refusal")
    cluster.set_flag("release-outage")
    call_id = cluster.submit_booking("b1")
    cluster.require_state(call_id, "failed")
    cluster.set_flag("dock-refusal", False)
    redrive_id = cluster.redrive_call(call_id)
    print("re-drive while the release is retried:", cluster.wait_for_result(redrive_id, timeout=4))
    cluster.set_flag("release-outage", False)
    cluster.require_state(redrive_id, "done")
    wait_or_raise(lambda: "release" in cluster.list_effects("payments", "b1"), 30, "the release")
    return ["hold", "release", "hold"], cluster.list_effects("payments", "b1")


run_case(execute_case)
