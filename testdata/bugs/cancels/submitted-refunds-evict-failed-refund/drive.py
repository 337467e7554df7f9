from cluster import IS_CONTROL, run_case, wait_until


def execute_case(cluster):
    """OnAbort of failed bookings submits refunds of 16 KiB to another instance. The first fails, and 32 later ones are done.
    FailureRetentionBytes is 256 KiB. With CONTROL=1, a client submits the later ones."""
    def wait_for_state(call_id, state, **options):
        return wait_until(f"{call_id} is {state}", lambda: cluster.send_to_booking("refund-state", id=call_id) == state, **options)

    cluster.send_to_booking("fail-booking", booking="refused")
    refund_id = wait_until("the first refund", lambda: cluster.list_effects("booking", "refused"))[0]
    wait_for_state(refund_id, "failed")
    for index in range(32):
        cluster.send_to_booking("submit-refund" if IS_CONTROL else "fail-booking", booking=f"accepted-{index}")
    wait_until("the later refunds", lambda: len(cluster.list_effects("payments", "accepted")) == 32, 60)
    wait_for_state(cluster.send_to_booking("submit-refund", booking="last"), "expired", timeout=60)
    wait_for_state(refund_id, "expired", timeout=10, is_required=False)
    return "failed", cluster.send_to_booking("refund-state", id=refund_id)


run_case(execute_case, 3)
