from cluster import IS_CONTROL, run_case, wait_until


def execute_case(cluster):
    if IS_CONTROL:
        cluster.send_to_booking("call")
    else:
        cluster.require_state(cluster.submit_booking("b1"), "done")
    has_warning = lambda: any("WARN" in line and "baggage" in line for node in cluster.nodes for line in open(f"{node}.log"))
    return "warning: True", f"warning: {bool(wait_until('the warning', has_warning, 3, is_required=False))}"


run_case(execute_case)
