from cluster import IS_CONTROL, run_case, wait_until


def execute_case(cluster):
    """With CONTROL=1, an empty step precedes the unrelated error."""
    if IS_CONTROL:
        cluster.set_flag("further-step")
    cluster.set_flag("outage")
    call_id = cluster.submit_booking("b1")
    wait_until("an attempt has failed", lambda: cluster.get_status(call_id)["error"])
    cluster.set_flag("outage", False)
    print(cluster.wait_for_result(call_id, 15))
    return ["charge:account"], cluster.list_effects("payments", "b1")


run_case(execute_case)
