from cluster import IS_CONTROL, wait_until
from listed_cluster import run_case


def execute_case(cluster):
    # booking-1 owns only the shard of "b1". The detail is the idempotency key of the refund, which selects its calling instance.
    call_id = cluster.submit_booking("b1", detail="b1" if IS_CONTROL else "refund-b1")
    cluster.require_state(call_id, "failed")
    list_failed_refunds = lambda: cluster.run_command("calls", "list", "--method", "payments.refund", "--state", "failed", "--ids", is_quiet=True).stdout
    wait_until("the refund has failed", list_failed_refunds)
    assert len(cluster.list_effects("payments", "b1")) == 1, "expected one charge and no refund"
    names_refund = lambda: "payments.refund" in cluster.run_command("calls", "show", call_id, is_quiet=True).stdout
    wait_until("calls show names the refund", names_refund, 3, is_required=False)
    denies_effect = "without an effect" in cluster.run_command("calls", "show", call_id).stdout.splitlines()[1]
    return "denies the effect: False", f"denies the effect: {denies_effect}"


run_case(execute_case, {"booking-1": "98", "booking-2": "0-97", "booking-3": "99-1023", "payments-1": ""})
