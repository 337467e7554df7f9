from harness import IS_CONTROL, wait_or_raise, wait_until
from harness.services.workflow.listed import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    # booking-1 owns only the shard of "b1". The detail is the idempotency key of the refund, which selects its calling instance.
    call_id = cluster.submit_booking("b1", detail="b1" if IS_CONTROL else "refund-b1")
    cluster.require_state(call_id, "failed")
    list_failed_refunds = lambda: cluster.run_cli("calls", "list", "--method", "payments.refund", "--state", "failed", "--ids", is_quiet=True).stdout
    wait_or_raise(list_failed_refunds, 30, "the refund has failed")
    assert len(cluster.list_effects("payments", "b1")) == 1, "expected one charge and no refund"
    names_refund = lambda: "payments.refund" in cluster.run_cli("calls", "show", call_id, is_quiet=True).stdout
    wait_until(names_refund, 3)
    denies_effect = "without an effect" in cluster.run_cli("calls", "show", call_id).stdout.splitlines()[1]
    return "denies the effect: False", f"denies the effect: {denies_effect}"


run_case(execute_case, {"booking-1": "98", "booking-2": "0-97", "booking-3": "99-1023", "payments-1": ""})
