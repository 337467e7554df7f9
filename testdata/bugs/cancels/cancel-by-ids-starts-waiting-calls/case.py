"""Stuck calls occupy the only slot of a method on two instances, and 40 calls wait behind them. The operator cancels all of them with
`callkernel cancel $(callkernel calls list --ids)`. None of them must take effect. The control selects the same calls with a filter."""
from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow.connectors import run_case, set_up_case

set_up_case()
STUCK_COUNT, WAITING_COUNT = 8, 40


def execute_case(cluster):
    stuck_ids = [cluster.submit_booking(f"stuck-{index}", detail="stuck") for index in range(STUCK_COUNT)]
    wait_or_raise(lambda: sum(cluster.get_status(call_id)["state"] == "running" for call_id in stuck_ids) == 2, 30, "a call runs on each instance")
    for index in range(WAITING_COUNT):
        cluster.submit_booking(f"b{index}")
    call_ids = cluster.run_cli("calls", "list", "--method", "booking.book", "--ids", is_quiet=True).stdout.split()
    assert len(call_ids) == STUCK_COUNT + WAITING_COUNT, call_ids
    result = cluster.run_cli("cancel", *(["--method", "booking.book", "--yes"] if IS_CONTROL else call_ids), is_quiet=True)
    print(result.stdout.splitlines()[-1])
    result.check_returncode()
    return "done_count=0", f"done_count={sum(cluster.wait_for_result(call_id)['state'] == 'done' for call_id in call_ids)}"


run_case(execute_case, instance_count=2)
