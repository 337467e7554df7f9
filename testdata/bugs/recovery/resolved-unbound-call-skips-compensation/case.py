"""Both instances of booking are restored. The backup of the caller has a call that is not sent yet, and the later backup of the callee has
its run, with a done child. `resolve --state pending` is refused with the advice "Resolve it as failed or cancelled, which compensates them".
That resolution must run OnCompensate. In the control, the backup of the caller has the call as bound."""
from harness import IS_CONTROL, log_event, require_condition, wait_until
from harness.services.scripted import (
    build_child_step, count_effects, destroy_nodes, find_leader, get_status, list_nodes, make_call, restore_backup, run_case, run_cli, select_rows,
    send_to_instance, set_up_case, start_cluster, start_nodes, wait_for_final_state)

set_up_case()

def back_up_instance(instance):
    leader = require_condition(wait_until(lambda: find_leader(instance), 10), f"a node runs {instance}")
    run_cli("backup", "--database", leader.get_database_path(instance), f"{instance}.db").check_returncode()

def find_remote_token():
    """Returns a routing key of booking.1."""
    for token in map(str, range(100)):
        wait_for_final_state("booking.0", make_call("booking.0", "booking.charge", {"token": token}))
        if send_to_instance("booking.1", "select", statement="SELECT 1 FROM effects"):
            return token

def list_refund_ids():
    """A refund of a restored hook starts in doubt, so each state counts."""
    return run_cli("calls", "list", "--state", "all", "--method", "payments.refund", "--ids").stdout.split()

def run_resolve():
    start_cluster({"booking": {"node_count": 3, "instances": 2}, "payments": {"node_count": 1}})
    token = find_remote_token()
    # The flow waits behind another call with its ordering key.
    blocker_id = make_call("booking.0", "booking.flow", {"token": token, "steps": [{"kind": "signal", "name": "start"}]}, ordering_key="customer")
    steps = [build_child_step("deposit", "payments.hold", "deposit"), {"kind": "sleep", "name": "wait", "duration_ms": 600000}]
    call_id = make_call("booking.0", "booking.flow", {"token": token, "steps": steps}, ordering_key="customer")
    if not IS_CONTROL:  # Trigger: the call is unbound in the backup of its caller.
        back_up_instance("booking.0")
    send_to_instance("booking.0", "signal", call_id=blocker_id, idempotency_key="start", requests=[{"token": "start"}])
    require_condition(wait_until(lambda: ("deposit", "done") in select_rows("booking", "SELECT token, state FROM results"), 20), "the child is done")
    if IS_CONTROL:
        back_up_instance("booking.0")
    back_up_instance("booking.1")
    destroy_nodes(list_nodes("booking"))
    for instance in ("booking.0", "booking.1"):
        restore_backup(f"{instance}.db", "booking-1", instance)
    require_condition(start_nodes(list_nodes("booking")), "the nodes start")
    require_condition(run_cli("restore", "-s", "booking", "--in-place", "--timeout", "2s", is_printed=True).returncode == 0, "the restore succeeds")
    require_condition(get_status("booking.0", call_id)["state"] == "in_doubt", "the call is in doubt")
    require_condition("which compensates them" in run_cli("resolve", call_id, "--state", "pending", is_printed=True).stderr, "resolve gives its advice")
    require_condition(run_cli("resolve", call_id, "--state", "failed", is_printed=True).returncode == 0, "the call is resolved as failed")
    wait_until(list_refund_ids, 15)
    log_event("effects of payments:", dict(count_effects("payments")))
    run_cli("status", is_printed=True)
    return {"refund calls": 1}, {"refund calls": len(list_refund_ids())}

run_case(run_resolve)
