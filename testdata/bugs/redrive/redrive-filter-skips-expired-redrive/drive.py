"""A re-drive expires before its handler starts, so it can be re-driven. The operator repeats the re-drive by filter.
The control names the call by its id."""
from cluster import IS_CONTROL
from connector_cluster import run_case
from expired_redrive import create_expired_redrive


def execute_case(cluster):
    call_id = create_expired_redrive(cluster)
    cluster.run_command("redrive", *([call_id] if IS_CONTROL else ["--method", "booking.book", "--yes"]))
    return "done", cluster.wait_for_latest_redrive(call_id)["state"]


run_case(execute_case)
