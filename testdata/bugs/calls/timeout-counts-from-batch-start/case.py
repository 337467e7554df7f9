"""A transaction function works for 2 s. It then adds a call with a timeout of 1.5 s, or a timer with that delay."""
from harness import IS_CONTROL, report_result, wait_until
from harness.services.event_log import Cluster, set_up_case

set_up_case()
CALLER, CALLEE = "booking-1", "payments-1"
WORK_MS, DURATION_MS, TOLERANCE_MS = 0 if IS_CONTROL else 2000, 1500, 200
with Cluster([CALLER, CALLEE]) as cluster:
    def get_elapsed_ms(name):
        return cluster.run_request(CALLER, "view", sql=f"SELECT max(time_ms) - min(time_ms) FROM events WHERE name = '{name}'")[0][0]

    cluster.start_nodes()
    cluster.wait_for_state(CALLER, cluster.run_request(CALLER, "call", method="charge", name="warm-up"))
    status = cluster.wait_for_state(CALLER, cluster.run_request(CALLER, "call", method="charge", name="call", work_ms=WORK_MS, timeout_ms=DURATION_MS))
    cluster.run_request(CALLER, "call", method="timer", name="timer", work_ms=WORK_MS, delay_ms=DURATION_MS)
    if not wait_until(lambda: cluster.count_events(CALLER, "fire"), 10):
        raise TimeoutError("the timer has not fired after 10 s")
    call_ms, timer_ms = get_elapsed_ms("call"), get_elapsed_ms("timer")
print(f"{call_ms} ms after Call: {status}; the timer fired {timer_ms} ms after Set")
is_call_early = status["code"] == "deadline_exceeded" and call_ms < DURATION_MS - TOLERANCE_MS
report_result("early deadline: False; early timer: False", f"early deadline: {is_call_early}; early timer: {timer_ms < DURATION_MS - TOLERANCE_MS}")
