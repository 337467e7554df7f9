from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case(revisions=[None, None])


def execute_case(cluster):
    """Returns the number of charges without a refund. With CONTROL=1, the deploy keeps release 1."""
    cluster.set_flag("dock-refusal")
    call_id = cluster.submit_booking("b1")
    cluster.wait_for_progress(call_id, "charged")
    cluster.deploy_release(1 if IS_CONTROL else 2)
    cluster.send_signal(call_id, "approval", "yes")
    cluster.require_state(call_id, "failed")
    cluster.set_flag("dock-refusal", False)
    print("re-drive:", cluster.wait_for_result(cluster.redrive_call(call_id), 15), effects := cluster.list_effects("payments", "b1"))
    return 1, effects.count("charge") - effects.count("refund")


run_case(execute_case)
