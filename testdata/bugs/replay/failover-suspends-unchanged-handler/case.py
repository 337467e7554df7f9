from harness import IS_CONTROL, wait_or_raise
from harness.services.workflow import run_case, set_up_case

set_up_case()


def execute_case(cluster):
    cluster.set_flag("carrier-outage")
    call_id = cluster.submit_booking("b1")
    wait_or_raise(lambda: "carrier is unavailable" in cluster.get_status(call_id)["error"], 30, "a retried error")
    cluster.set_flag("carrier-outage", False)
    cluster.wait_for_progress(call_id, "awaiting approval")
    if not IS_CONTROL:
        leader = cluster.get_leader("booking")
        cluster.kill_node(leader)
        cluster.start_node(leader)
        cluster.wait_until_ready()
    for index in range(5):  # Fresh runs in the new process reach every step of the usual path.
        fresh_id = cluster.submit_booking(f"fresh-{index}")
        cluster.send_signal(fresh_id, "approval", "yes")
        cluster.require_state(fresh_id, "done")
    cluster.send_signal(call_id, "approval", "yes")
    status = cluster.wait_for_result(call_id, timeout=20)
    return ("done", ""), (status["state"], status["error"])


run_case(execute_case)
