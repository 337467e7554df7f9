from cluster import IS_CONTROL, run_case, wait_until


def execute_case(cluster):
    """With CONTROL=1, the alert succeeds."""
    if not IS_CONTROL:
        cluster.set_flag("alert-refusal")
    cluster.require_state(cluster.submit_booking("b1"), "failed")
    wait_until("the refund", lambda: "refund" in cluster.list_effects("payments", "b1"), 20, is_required=False)
    return ["charge", "refund"], cluster.list_effects("payments", "b1")


run_case(execute_case)
