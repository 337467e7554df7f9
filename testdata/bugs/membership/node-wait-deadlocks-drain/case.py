"""Drains an instance whose open run waits, in SubmitAndWait, for a call with its own routing key that another instance stores."""
from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow.listed import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    if IS_CONTROL:
        cluster.set_flag("control")
    call_id = cluster.send_to_booking("book")
    wait_or_raise(lambda: cluster.get_status(call_id)["state"] == "running", 30, "the booking runs")
    flags = ["--abandon-service"]  # The instance owns shards.
    cluster.run_cli("drain", "booking-1", "--wait", "1s", *flags)
    cluster.set_flag("card-authorized")
    exit_code = cluster.run_cli("drain", "booking-1", "--wait", "35s", *flags).returncode
    cluster.run_cli("calls", "list")
    return (0, "done"), (exit_code, cluster.get_status(call_id)["state"])


run_case(execute_case, {"booking-1": "0-1021", "booking-2": "1022", "booking-3": "1023"})
