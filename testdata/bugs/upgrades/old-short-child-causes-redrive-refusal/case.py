"""Under 6209476b, a booking holds space, and its charge, a short handler, is retried until its timeout. The hold is compensated.
A short handler that has not committed has no effect, so the re-drive after the upgrade must run. In the control, the upgrade comes first."""
import time

from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case(revisions=("6209476b", None))


def upgrade_cluster(cluster):
    cluster.upgrade_services(2)
    time.sleep(5)  # The format gate opens.


def execute_case(cluster):
    if IS_CONTROL:
        upgrade_cluster(cluster)
    cluster.set_flag("outage")
    call_id = cluster.submit_booking("b1")
    print(cluster.require_state(call_id, "failed"))
    if not IS_CONTROL:
        upgrade_cluster(cluster)
    cluster.set_flag("outage", False)
    print(status := cluster.wait_for_result(cluster.redrive_call(call_id)))
    return ("done", ["hold", "hold", "charge"]), (status["state"], cluster.list_effects("payments", "b1"))


run_case(execute_case)
