"""Under 0579392, a child charges and fails with an outage, which its parent returns. The operator upgrades and re-drives the parent.
The parent sends an invoice after any other error of the child. The control omits the upgrade."""
from harness import IS_CONTROL
from harness.services.workflow.connectors import run_case, set_up_case

set_up_case("sagas", revisions=[None, "0579392"])


def execute_case(cluster):
    cluster.set_flag("outage-insure")
    cluster.require_state(call_id := cluster.submit_booking("b1", detail="pay-or-invoice"), "failed")
    cluster.set_flag("outage-insure", False)
    if not IS_CONTROL:
        cluster.deploy_release(1)
    for _ in range(2):  # The charge of the child stands, and follows its compensated hold.
        print(status := cluster.require_state(call_id := cluster.redrive_call(call_id), "failed"))
    print(effects := cluster.list_effects("payments", "b1"))
    return ("redrive_refused", ["charge"]), (status["error"].split(":")[0], [effect for effect in effects if effect in ("charge", "invoice")])


run_case(execute_case, first_release=2)
