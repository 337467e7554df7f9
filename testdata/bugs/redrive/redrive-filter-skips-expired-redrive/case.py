"""A re-drive expires before its handler starts, so it can be re-driven. The operator repeats the re-drive by filter.
The control names the call by its id."""
from harness import IS_CONTROL
from harness.services.workflow.connectors import run_case, set_up_case
from harness.services.workflow.scenarios.deposits import create_expired_redrive

set_up_case("deposits")


def execute_case(cluster):
    call_id = create_expired_redrive(cluster)
    cluster.run_cli("redrive", *([call_id] if IS_CONTROL else ["--method", "booking.book", "--yes"]))
    return "done", cluster.wait_for_latest_redrive(call_id)["state"]


run_case(execute_case)
