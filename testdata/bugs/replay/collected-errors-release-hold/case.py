from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    """With CONTROL=1, only the last step fails."""
    flags = ["outage-fee"] if IS_CONTROL else ["outage-card", "outage-fee"]
    for flag in flags:
        cluster.set_flag(flag)
    cluster.require_state(call_id := cluster.submit_booking("b1"), "failed")
    for flag in flags:
        cluster.set_flag(flag, False)
    print(status := cluster.wait_for_result(cluster.redrive_call(call_id)))  # The step "voucher" stands, and follows the compensated hold.
    return ("redrive_refused", 1), (status["error"].split(":")[0], cluster.list_effects("payments", "b1").count("hold"))


run_case(execute_case)
