"""Runs start during an outage, under b445def9 (release 1) and under the checkout (release 2). Their instance then moves between both
releases before the format gate opens. None may charge both the card and the account. With CONTROL=1, b445def9 does not return."""
import glob

from harness import IS_CONTROL, wait_or_raise, wait_until
from harness.directory import require_init
from harness.services.workflow import run_case, set_up_case

set_up_case(revisions=["b445def9", None, None])
require_init()
OLD_RELEASE, NEW_RELEASE = 1, 2
FINAL_ERROR = "that an earlier release has saved"
# The outcome and the effects of each shape after the outage. A failed run is re-driven first.
EXPECTED = {
    "plain-returned": ("done", ["card"]),
    "plain-handled": ("done", ["account", "dock"]),
    "plain-wrapped": ("suspended", ["account"]),
    "plain-alert": ("suspended", ["alert"]),
    "permanent-returned": ("done", ["card"]),
    "permanent-handled": ("done", ["account", "dock"]),
    "permanent-wrapped": ("suspended", ["account"]),
    "permanent-child": ("failed", ["account"]),
    "permanent-hold": ("redrive_refused", ["confirmation"]),
}
# The step whose plain error the handler of each shape returns during the outage.
RETURNED_STEPS = {"plain-returned": "card", "plain-handled": "dock", "plain-wrapped": "card", "plain-alert": "card"}


def list_effects(booking):
    return sorted(path.split(".")[1] for path in glob.glob(f"effect-{booking}.*"))


def hand_over(cluster, release):
    """Leaves two booking nodes of release running. The third, of the other release, is stopped, which keeps the gate shut."""
    leader = cluster.get_leader("booking")
    for node in sorted((node for node in cluster.nodes if node.startswith("booking") and node != leader), key=cluster.processes.__contains__):
        if node in cluster.processes:
            cluster.stop_node(node)
        cluster.start_node(node, release)
        cluster.wait_until_ready()
    cluster.stop_node(leader)
    cluster.get_leader("booking")


def wait_for_errors(cluster, call_ids):
    """Returns once the leader has run an attempt of each open call."""
    for call_id in call_ids.values():
        attempt = cluster.get_status(call_id)["attempt"]
        def has_run():
            status = cluster.get_status(call_id)
            return status["state"] == "failed" or status["error"] and status["attempt"] > attempt
        wait_or_raise(has_run, 60, f"an attempt of {call_id}")


def get_outcome(cluster, call_id):
    def find_outcome():
        status = cluster.get_status(call_id)
        codes = [code for code in ("suspended", "redrive_refused") if status["error"].startswith(code)]
        if codes:
            print(call_id, status["error"])
        return codes[0] if codes else status["state"] in ("done", "failed") and status["state"]
    return wait_until(find_outcome, 30)


def execute_case(cluster):
    cluster.set_flag("outage-card"), cluster.set_flag("outage-dock")
    call_ids = {"old-" + shape: cluster.submit_booking("old-" + shape, detail=shape) for shape in EXPECTED}
    wait_for_errors(cluster, call_ids)
    cluster.write_locks()
    hand_over(cluster, NEW_RELEASE)
    expected = {"old-" + shape: outcome for shape, outcome in EXPECTED.items()}
    if not IS_CONTROL:
        call_ids |= {"new-" + shape: cluster.submit_booking("new-" + shape, detail=shape) for shape in EXPECTED}
        expected |= {"new-" + shape: outcome for shape, outcome in EXPECTED.items()}
        expected["new-permanent-wrapped"] = ("failed", ["account"])  # Its error was not erased.
        wait_for_errors(cluster, call_ids)
        hand_over(cluster, OLD_RELEASE)
        wait_for_errors(cluster, call_ids)
        hand_over(cluster, NEW_RELEASE)
    cluster.set_flag("outage-card", False), cluster.set_flag("outage-dock", False)
    actual = {}
    for booking, call_id in call_ids.items():
        if cluster.get_status(call_id)["state"] == "failed":
            call_id = cluster.redrive_call(call_id)
        actual[booking] = (get_outcome(cluster, call_id), list_effects(booking))
        # If b445def9 stops between saving an error and erasing it, the error is final. A run that returns it is suspended.
        step = RETURNED_STEPS.get(booking.split("-", 1)[1])
        if step and f'step "{step}" {FINAL_ERROR}' in cluster.get_status(call_id)["error"]:
            expected[booking] = ("suspended", [effect for effect in expected[booking][1] if effect != step])
    if FINAL_ERROR in cluster.get_status(call_ids["old-plain-alert"])["error"]:
        return expected, actual

    # The reason of the suspension names this declaration.
    cluster.set_flag("declared")
    cluster.start_node(next(node for node in cluster.nodes if node not in cluster.processes), NEW_RELEASE)
    cluster.wait_until_ready()
    cluster.deploy_release(NEW_RELEASE)
    expected["declared"] = ("done", ["alert", "card"])
    actual["declared"] = (cluster.wait_for_result(call_ids["old-plain-alert"])["state"], list_effects("old-plain-alert"))
    return expected, actual


run_case(execute_case)
