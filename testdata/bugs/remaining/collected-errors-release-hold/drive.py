from cluster import IS_CONTROL, run_case


def execute_case(cluster):
    """With CONTROL=1, only the last step fails."""
    flags = ["outage-fee"] if IS_CONTROL else ["outage-card", "outage-fee"]
    for flag in flags:
        cluster.set_flag(flag)
    cluster.require_state(call_id := cluster.submit_booking("b1"), "failed")
    for flag in flags:
        cluster.set_flag(flag, False)
    cluster.require_state(cluster.redrive_call(call_id), "done")
    return "hold", cluster.list_effects("payments", "b1")[-1]


run_case(execute_case)
