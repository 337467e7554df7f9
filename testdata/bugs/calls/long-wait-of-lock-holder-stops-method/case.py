"""A handler with one concurrency slot holds an application lock during a SubmitAndWait of 4 s, while another booking is queued. The control takes no lock."""
from harness import IS_CONTROL, wait_until
from harness.services.workflow.listed import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    cluster.set_flag("slow-charge")
    if IS_CONTROL:
        cluster.set_flag("control")
    call_ids = [cluster.submit_booking(f"b{index}") for index in range(2)]
    cluster.set_flag("all-submitted")
    count_done = lambda: sum(cluster.get_status(call_id)["state"] == "done" for call_id in call_ids)
    wait_until(lambda: count_done() == len(call_ids), 30)
    return len(call_ids), count_done()


run_case(execute_case, {"booking-1": "0-1021", "booking-2": "1022", "booking-3": "1023", "payments-1": ""})
