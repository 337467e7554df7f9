"""Shared parts of the cases in which release 2 replaces the charge step of large bookings, with another name and method, without a declaration."""
import time

from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow import FINAL_STATES, set_up_case


def build_releases():
    """Releases 1 and 2 are built against 0579392. Releases 2 and 3 rename the charge step, except in the control."""
    get_linker_flags = lambda release: "-X main.chargeStepName=" + ("charge" if release == 1 or IS_CONTROL else "charge-deposit")
    set_up_case("renamed_charge", ["0579392", "0579392", None], get_linker_flags)


def fail_renamed_redrive(cluster):
    """Release 1 charges and then fails. Its re-drive under release 2 fails too. Returns the id of that re-drive."""
    cluster.set_flag("dock-closed")
    cluster.require_state(first_id := cluster.submit_booking("b1", detail="-large"), "failed")
    cluster.deploy_release(2)
    cluster.set_flag("card-declined")
    def has_failed_redrive():
        cluster.require_state(cluster.submit_booking(f"small-{time.time()}"), "failed")  # 0579392 suspects no rename of a step that its process has run.
        return cluster.get_status(redrive_id)["state"] == "failed"
    redrive_id = cluster.redrive_call(first_id)
    wait_or_raise(has_failed_redrive, 30, "the re-drive has failed")
    cluster.set_flag("card-declined", False)
    cluster.set_flag("dock-closed", False)
    assert cluster.list_effects("payments", "b1") == ["charge-large"]
    return redrive_id


def compare_charges(cluster, call_id):
    """Accepts a suspension and any final state."""
    def has_stopped():
        status = cluster.get_status(call_id)
        return status["state"] in FINAL_STATES or "suspended" in status["error"]
    wait_or_raise(has_stopped, 30, "a final state or a suspension")
    print(cluster.get_status(call_id))
    return ["charge-large"], cluster.list_effects("payments", "b1")
