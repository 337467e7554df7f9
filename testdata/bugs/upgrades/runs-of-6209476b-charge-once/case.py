"""Under 6209476b (release 1), a bank executes transfers whose responses are lost. The runs stay open or fail. The instance of booking then moves
to the checkout, which starts the same bookings, back to 6209476b, and forward again. After the upgrade, a deploy changes a step and the
failed calls are re-driven. Each booking must have paid only by its transfer. With CONTROL=1, 6209476b does not return."""
import os

from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow.connectors import run_case, set_up_case

set_up_case(revisions=("6209476b", None, None))
OLD_RELEASE, NEW_RELEASE, CHANGED_RELEASE = 1, 2, 3
SHAPES = ["predates", "terminated", "max-attempts", "child", "child-without-steps", "child-with-call"]


def list_payments(booking):
    return sorted(name.split(".")[1] for name in os.listdir("payments") if name.startswith(booking + "."))


def start_bookings(cluster, prefix):
    call_ids = {prefix + shape: cluster.submit_booking(prefix + shape, detail=shape) for shape in SHAPES}
    for booking, call_id in call_ids.items():
        wait_or_raise(lambda: list_payments(booking) and cluster.get_status(call_id)["error"], 30, f"the transfer of {booking} has an error")
        if booking.endswith("terminated"):
            cluster.run_cli("terminate", call_id, "--yes").check_returncode()
        if not booking.endswith("predates"):
            cluster.require_state(call_id, "failed")
    return call_ids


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


def execute_case(cluster):
    os.mkdir("payments")
    cluster.set_flag("outage")
    call_ids = start_bookings(cluster, "old-")
    hand_over(cluster, NEW_RELEASE)
    call_ids |= start_bookings(cluster, "new-")
    if not IS_CONTROL:
        hand_over(cluster, OLD_RELEASE)
        for call_id in call_ids.values():
            cluster.run_cli("calls", "show", call_id, is_quiet=True).check_returncode()
    cluster.set_flag("split-payment")
    cluster.upgrade_services(CHANGED_RELEASE)
    cluster.set_flag("outage", False)
    actual = {}
    for booking, call_id in call_ids.items():
        status = cluster.wait_for_result(call_id if booking.endswith("predates") else cluster.redrive_call(call_id))
        actual[booking] = (status["error"] or status["state"], list_payments(booking))
    return {booking: ("done", ["transfer"]) for booking in call_ids}, actual


run_case(execute_case)
