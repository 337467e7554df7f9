"""Under 6209476b, the clocks are set forward by 10 minutes, and stay so. A run then waits for an approval or After(20 s). Its method is paused for
the upgrade, and the approval is stored in time. After the upgrade and the resume, the approval must win. The control has no step of the clocks."""
import signal, time

from harness import IS_CONTROL, log_event, report_result, require_condition, wait_until
from harness.clock import set_clock_offset
from harness.services.scripted import (
    build_child_step, count_effects, define_cluster, get_status, init_services, launch_nodes, make_call, nodes, run_cli, send_to_instance, set_up_case,
    start_nodes, stop_nodes, wait_for_final_state, wait_until_healthy, wait_until_serving)

INSTANCE, TIMEOUT_SECONDS = "booking.0", 20

set_up_case(old_revision="6209476b")
define_cluster({"booking": {"node_count": 3, "instances": 1}}, "6209476b")
launch_nodes(list(nodes))
require_condition(wait_until_serving(list(nodes)), "the nodes start")
for node in nodes.values():
    set_clock_offset(node.process, 0 if IS_CONTROL else -600)
init_services()
require_condition(wait_until_healthy(), "the cluster starts")
for node in nodes.values():
    set_clock_offset(node.process, 0)
cases = [{"kind": "signal", "branch": [build_child_step("charge", "booking.charge", "order-1")]},
         {"kind": "sleep", "duration_ms": TIMEOUT_SECONDS * 1000, "branch": [build_child_step("refund", "booking.refund", "order-1")]}]
start_time = time.monotonic()
call_id = make_call(INSTANCE, "booking.flow", {"token": "order-1", "steps": [{"kind": "select", "name": "approval", "cases": cases}]})
require_condition(wait_until(lambda: get_status(INSTANCE, call_id)["state"] == "running", 10), "the run waits")
time.sleep(2)
wait_start_time = time.monotonic()
require_condition(run_cli("pause", "booking.flow", version="6209476b", is_printed=True).returncode == 0, "the method is paused")
send_to_instance(INSTANCE, "signal", call_id=call_id, idempotency_key="approval", requests=[{"token": "order-1"}])
time.sleep(1)
log_event(f"the approval is stored after {time.monotonic() - start_time:.1f} s of {TIMEOUT_SECONDS} s")
require_condition(time.monotonic() - start_time < TIMEOUT_SECONDS, "the approval precedes the timeout")
for name in nodes:
    stop_nodes([name], signal.SIGTERM)
    require_condition(start_nodes([name], "current"), f"{name} is upgraded")
    require_condition(wait_until(lambda: run_cli("status").returncode in (0, 6), 30), "status answers")
    time.sleep(3)
time.sleep(max(5, wait_start_time + TIMEOUT_SECONDS + 1 - time.monotonic()))
require_condition(wait_until(lambda: run_cli("resume", "booking.flow", is_printed=True).returncode == 0, 20), "the method is resumed")
wait_for_final_state(INSTANCE, call_id)
effects = count_effects("booking")
report_result("approved: 1, timed out: 0", f"approved: {effects['charge:order-1']}, timed out: {effects['refund:order-1']}")
