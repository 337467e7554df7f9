from harness import IS_CONTROL
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    if IS_CONTROL:
        cluster.set_flag("control")
    call_ids = [cluster.submit_booking(booking, detail="outbound") for booking in ("b1", "b2")]
    for call_id in call_ids:
        cluster.wait_for_progress(call_id, "started")
    cluster.set_flag("all-started")
    call_ids.append(cluster.submit_booking("b3", detail="one-way"))
    return ["done"] * 3, [cluster.wait_for_result(call_id, 8)["state"] for call_id in call_ids]


run_case(execute_case)
