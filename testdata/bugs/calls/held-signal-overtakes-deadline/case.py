"""Both sides are down while the timeouts of running calls pass. The caller returns first and saves a signal for each call, 3 s after
its deadline. The callee returns with a clock that is 60 s behind. The control has an offset of 0."""
import os, threading, time

from harness import IS_CONTROL, report_result
from harness.clock import set_clock_offset
from harness.services.event_log import Cluster, set_up_case

set_up_case()
CALL_COUNT, TIMEOUT_SECONDS = 10, 3
WORK_MS = int(os.environ.get("WORK_MS", 30))
with Cluster(["booking-1", "payments-1"]) as cluster:
    def run_transactions():
        while not is_finished:
            cluster.send_request("booking-1", "call", method="timer", name="other", delay_ms=3_600_000, work_ms=WORK_MS)

    cluster.start_nodes()
    cluster.wait_for_state("booking-1", cluster.run_request("booking-1", "call", method="sleep", name="opens-connection"))
    call_ids = [cluster.run_request("booking-1", "call", method="approve", name=f"order-{index}", timeout_ms=TIMEOUT_SECONDS * 1000)
                for index in range(CALL_COUNT)]
    deadline = time.monotonic() + TIMEOUT_SECONDS
    for call_id in call_ids:
        cluster.wait_for_state("booking-1", call_id, ["running"])
    cluster.kill_node("booking-1"), cluster.kill_node("payments-1")
    time.sleep(max(deadline + 3 - time.monotonic(), 0))
    cluster.start_nodes("booking-1")
    replies = [cluster.send_request("booking-1", "signal", id=call_id) for call_id in call_ids]
    is_finished = WORK_MS == 0
    for _ in range(2):  # The caller has other traffic, whose transaction functions take WORK_MS.
        threading.Thread(target=run_transactions, daemon=True).start()
    cluster.start_node("payments-1")
    set_clock_offset(cluster.processes["payments-1"], 0 if IS_CONTROL else -60)
    cluster.wait_for_start("payments-1")
    statuses = [cluster.wait_for_state("booking-1", call_id) for call_id in call_ids]
    is_finished = True
    charge_count = cluster.count_events("payments-1", "charge") - 1
print("signals:", {reply.get("code", "saved") for reply in replies}, "calls:", [status["code"] or status["state"] for status in statuses])
report_result("0 charges", f"{charge_count} charges")
