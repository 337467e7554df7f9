from harness import IS_CONTROL, wait_until
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    failed_id = cluster.submit_booking("failing", detail="200ms")
    cluster.require_state(failed_id, "failed")
    # These hold all 4 slots when the hook's wait ends. In the control, one slot stays free.
    for call_id in [cluster.submit_booking(f"busy-{index}", detail="4s") for index in range(3 if IS_CONTROL else 4)]:
        cluster.require_state(call_id, "done")
    for index in range(10):
        cluster.require_state(cluster.submit_booking(f"later-{index}", detail="10ms"), "done")
    assert cluster.list_effects("payments", "failing") == ["refund"], "the hook's call is not done"
    wait_until(lambda: cluster.list_effects("booking", "failing"), 35)
    print("warnings:", [line for node in cluster.nodes for line in open(f"{node}.log") if "hook" in line])
    return ["aborted"], cluster.list_effects("booking", "failing")


run_case(execute_case)
