"""Follows the steps of `callkernel drain --help`. The nodes reload the last directory in the order of their names, and the removed
node is the first. In the control it is the last. Clients then commit calls through Node.GetKernel at the remaining nodes."""
import os, signal, time

from harness import IS_CONTROL, log_event, report_result, wait_until
from harness.cli import run_cli_with_tls
from harness.services.pods import create_keys, list_pods, pods, select_values, set_up_case, submit_charges
from harness.services.pods.listed import BOOKING_NODES, find_leader, set_listed_nodes, start_services

set_up_case()
RELOAD_INTERVAL_SECONDS = float(os.environ.get("RELOAD_INTERVAL_SECONDS", 0.3))
removed_node, *remaining_nodes = nodes = [f"payments-{index}" for index in range(4)]
final_shards = {"payments-1": "0-255", "payments-2": "256-511", "payments-3": "512-1023"}
start_services(nodes, final_shards)
assert wait_until(lambda: run_cli_with_tls("drain", removed_node).returncode == 0, 60)
assert submit_charges(pods["booking-0"], create_keys(100), 20) == 100
for name in remaining_nodes + BOOKING_NODES + [removed_node] if IS_CONTROL else nodes + BOOKING_NODES:
    set_listed_nodes(remaining_nodes, final_shards, [name])
    time.sleep(RELOAD_INTERVAL_SECONDS)
assert pods[removed_node].delete() == 0
wait_until(lambda: not find_leader(removed_node), 10)
log_event(run_cli_with_tls("nodes").stdout)

confirmed_count = sum(submit_charges(pod, create_keys(40), 5, "call", Count=1) for pod in list_pods("payments"))
count_results = lambda: sum(count for name, count in select_values("payments", "SELECT count(*) FROM results").items() if name != removed_node)
count_charges = lambda: sum(select_values("payments", "SELECT count(*) FROM charges WHERE key LIKE 'key-%-%'").values())
wait_until(lambda: count_results() == confirmed_count, 3)
if leader := find_leader(removed_node):
    leader.stop_process(signal.SIGUSR1, 10), leader.start_process(), leader.wait_until_started()
assert wait_until(lambda: all(map(find_leader, remaining_nodes)), 30)
wait_until(lambda: count_results() == confirmed_count, 10)
log_event("running instances after the restart:", sorted(select_values("payments", "SELECT 1")))
report_result({"charges": confirmed_count, "result_rows": confirmed_count}, {"charges": count_charges(), "result_rows": count_results()})
