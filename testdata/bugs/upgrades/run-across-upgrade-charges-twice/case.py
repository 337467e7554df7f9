"""Under 6209476b, a card is declined, and the fallback transfer takes effect but reaches MaxAttempts, since its responses are lost. The run
sleeps through the upgrade, and then fails. Its re-drive must return to the transfer. In the control, it fails before the upgrade."""
import os

from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case(revisions=("6209476b", None))


def execute_case(cluster):
    os.mkdir("payments")
    cluster.set_flag("outage")
    call_id = cluster.submit_booking("b1")
    cluster.wait_for_progress(call_id, "waiting")
    if IS_CONTROL:
        cluster.require_state(call_id, "failed")
    cluster.upgrade_services(2)
    cluster.require_state(call_id, "failed")
    cluster.set_flag("outage", False)
    print(cluster.wait_for_result(cluster.redrive_call(call_id)))
    return ["transfer"], sorted(os.listdir("payments"))


run_case(execute_case)
