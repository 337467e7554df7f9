"""Submits 10 bookings whose handler holds an application lock during SubmitAndWait."""
from harness import IS_CONTROL, wait_until
from harness.services.workflow.listed import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    if IS_CONTROL:
        cluster.set_flag("control")
    call_ids = [cluster.submit_booking(f"b{index}") for index in range(10)]
    count_done = lambda: sum(cluster.get_status(call_id)["state"] == "done" for call_id in call_ids)
    wait_until(lambda: count_done() == len(call_ids), 20)
    print("charges:", cluster.read_rows("payments"))
    cluster.run_cli("status", "--problems")
    return len(call_ids), count_done()


run_case(execute_case, {"booking-1": "0-1021", "booking-2": "1022", "booking-3": "1023", "payments-1": ""})
