import time

from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case(revisions=["0579392", None, None])
OPEN_EFFECTS = {
    "plain": ["account"], "compensated": ["hold"], "child-fallback": ["account"], "do-fallback": ["account"], "timeout-fallback": ["account"],
}
FAILED_EFFECTS = OPEN_EFFECTS | {"compensated": ["hold", "release", "hold"], "failed-child": ["card"], "partial-fallback": ["account"]}
MAX_REDRIVE_COUNT = 3


def upgrade_nodes(cluster):
    cluster.upgrade_services(2)
    time.sleep(5)  # The database format rises.


def redrive_until_done(cluster, call_id):
    for _ in range(MAX_REDRIVE_COUNT):
        status = cluster.wait_for_result(call_id := cluster.redrive_call(call_id))
        print("  re-drive:", status["state"], status["error"])
        if status["state"] != "failed" or "redrive_refused" in status["error"] and "earlier database format" not in status["error"]:
            break
    return status["state"]


def execute_case(cluster):
    """With CONTROL=1, the runs start after the upgrade."""
    if IS_CONTROL:
        upgrade_nodes(cluster)
    cluster.set_flag("outage")
    open_ids = {shape: cluster.submit_booking("open-" + shape, detail=shape) for shape in OPEN_EFFECTS}
    failed_ids = {shape: cluster.submit_booking("failed-" + shape, detail=shape) for shape in FAILED_EFFECTS}
    for call_id in open_ids.values():
        cluster.wait_for_progress(call_id, "paid")
    for call_id in failed_ids.values():
        cluster.require_state(call_id, "failed")
    if not IS_CONTROL:
        upgrade_nodes(cluster)
    cluster.set_flag("outage", False)
    expected, actual = {}, {}
    for shape, call_id in open_ids.items():
        cluster.send_signal(call_id, "approval", "yes")
        expected["open-" + shape], actual["open-" + shape] = ["done", OPEN_EFFECTS[shape]], [cluster.wait_for_result(call_id)["state"]]
    for shape, call_id in failed_ids.items():
        print(shape)
        expected["failed-" + shape], actual["failed-" + shape] = ["done", FAILED_EFFECTS[shape]], [redrive_until_done(cluster, call_id)]
    for booking, result in actual.items():
        result.append(cluster.list_effects("payments", booking))
    return expected, actual


run_case(execute_case)
