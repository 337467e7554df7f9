from harness import IS_CONTROL, wait_or_raise, wait_until
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    """OnAbort of failed bookings submits refunds of 16 KiB to another instance. The first fails, and 32 later ones are done.
    FailureRetentionBytes is 256 KiB. With CONTROL=1, a client submits the later ones."""
    def wait_for_state(call_id, state, timeout=30, wait=wait_or_raise):
        return wait(lambda: cluster.send_to_booking("refund-state", id=call_id) == state, timeout)

    cluster.send_to_booking("fail-booking", booking="refused")
    refund_id = wait_or_raise(lambda: cluster.list_effects("booking", "refused"), 30, "the first refund")[0]
    wait_for_state(refund_id, "failed")
    for index in range(32):
        cluster.send_to_booking("submit-refund" if IS_CONTROL else "fail-booking", booking=f"accepted-{index}")
    wait_or_raise(lambda: len(cluster.list_effects("payments", "accepted")) == 32, 60, "the later refunds")
    wait_for_state(cluster.send_to_booking("submit-refund", booking="last"), "expired", timeout=60)
    wait_for_state(refund_id, "expired", timeout=10, wait=wait_until)
    return "failed", cluster.send_to_booking("refund-state", id=refund_id)


run_case(execute_case, 3)
