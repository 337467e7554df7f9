"""Shared parts of the cases in which release 2 replaces the charge step of large bookings, with another name and method, without a declaration."""
import time
from cluster import FINAL_STATES, wait_until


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
    wait_until("the re-drive has failed", has_failed_redrive)
    cluster.set_flag("card-declined", False)
    cluster.set_flag("dock-closed", False)
    assert cluster.list_effects("payments", "b1") == ["charge-large"]
    return redrive_id


def compare_charges(cluster, call_id):
    """Accepts a suspension and any final state."""
    def has_stopped():
        status = cluster.get_status(call_id)
        return status["state"] in FINAL_STATES or "suspended" in status["error"]
    wait_until("a final state or a suspension", has_stopped)
    print(cluster.get_status(call_id))
    return ["charge-large"], cluster.list_effects("payments", "b1")
