"""A refund fails, and its OnResult hook credits the account instead. Afterwards the operator re-drives the failed calls of the service.
The control omits that command."""
from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow.connectors import run_case, set_up_case

set_up_case()
MAX_BOOKING_COUNT = 5


def execute_case(cluster):
    for index in range(MAX_BOOKING_COUNT):  # On a busy machine, the refund or its re-drive can expire after its timeout of 2 s.
        booking = f"b{index}"
        cluster.set_flag("card-closed")
        cluster.wait_for_progress(call_id := cluster.submit_booking(booking), "charged")
        cluster.send_to_booking("cancel", id=call_id)
        wait_or_raise(lambda: "credit" in cluster.list_effects("payments", booking), 30, "the credit")
        cluster.set_flag("card-closed", False)
        if not IS_CONTROL:
            cluster.run_cli("redrive", "--service", "booking", "--newer-than", "6h", "--yes")
        wait_or_raise(lambda: not cluster.run_cli("calls", "list", "--ids", is_quiet=True).stdout.strip(), 30, "no open call")
        if (effects := cluster.list_effects("payments", booking)) != ["charge", "credit"]:
            break
    return ["charge", "credit"], effects


run_case(execute_case)
