"""Follows "Retire an instance" of docs/recovery.md for trucks-1. No command has --force."""
import shutil

from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow.listed import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    count_charges = lambda: len(cluster.list_effects("payments", "b1"))
    list_in_doubt = lambda method: cluster.run_cli("calls", "list", "--state", "in_doubt", "--method", method, "--ids", is_quiet=True).stdout.split()
    call_id = cluster.submit_booking("b1")
    wait_or_raise(count_charges, 30, "the first charge")
    cluster.kill_node("trucks-1")
    shutil.rmtree("data/trucks-1")
    wait_or_raise(lambda: cluster.run_cli("retire", "trucks-1", "--yes").returncode == 0, 30, "retire exits with 0")
    cluster.start_node("trucks-1")
    cluster.set_flag("carrier-confirmed")
    if not IS_CONTROL:
        cluster.set_flag("outage")
    child_id, = list_in_doubt("trucks.reserve")
    assert cluster.run_cli("resolve", child_id, "--state", "pending").returncode == 0
    if not IS_CONTROL:
        cluster.require_state(call_id, "failed")
        cluster.set_flag("outage", False)
        cluster.run_cli("redrive", call_id)
        call_id = cluster.get_status(call_id).get("redriven_as", call_id)
    wait_or_raise(lambda: cluster.get_status(call_id)["state"] in ("done", "failed") or list_in_doubt("payments.charge"), 30, "a final state or a charge in doubt")
    print("booking:", cluster.get_status(call_id), "charges in doubt:", list_in_doubt("payments.charge"))
    return "charges: 1", f"charges: {count_charges()}"


run_case(execute_case, {"booking-1": "0-1023", "trucks-1": "", "payments-1": ""})
