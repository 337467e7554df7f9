"""Stuck calls occupy the only slot of a method on two instances, and 40 calls wait behind them. Each booking also has a delayed call of another
method. The operator runs `callkernel cancel $(callkernel calls list --ids)`. No call must take effect. The control has no second method."""
from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow.connectors import run_case, set_up_case

set_up_case()
STUCK_COUNT, WAITING_COUNT = 8, 40


def execute_case(cluster):
    def submit_booking(booking, **parameters):
        call_id = cluster.submit_booking(booking, **parameters)
        if not IS_CONTROL:
            cluster.send_to_booking("remind", booking=booking)
        return call_id

    booking_ids = [submit_booking(f"stuck-{index}", detail="stuck") for index in range(STUCK_COUNT)]
    wait_or_raise(lambda: sum(cluster.get_status(call_id)["state"] == "running" for call_id in booking_ids) == 2, 30, "a call runs on each instance")
    booking_ids += [submit_booking(f"b{index}") for index in range(WAITING_COUNT)]
    call_ids = cluster.run_cli("calls", "list", "--limit", "200", "--ids", is_quiet=True).stdout.split()
    assert set(booking_ids) <= set(call_ids), call_ids
    print(cluster.run_cli("cancel", *call_ids, is_quiet=True).stdout.splitlines()[-1])
    return "done_count=0", f"done_count={sum(cluster.wait_for_result(call_id)['state'] == 'done' for call_id in booking_ids)}"


run_case(execute_case, instance_count=2)
