"""The data directory of a single copy is deleted while its node runs. CONTROL=1 deletes nothing.

booking-1 is a listed instance, and payments-1 belongs to a service with `instances`."""
import shutil, time

from harness import IS_CONTROL, log_event
from harness.services.tls_nodes import LISTED_PAYMENTS, SINGLE_BOOKING, Node, kill_nodes, run_case, set_up_case, start_services, write_directory

set_up_case()
OBSERVATION_SECONDS = 5

def count_commits_after_deletion(node):
    node.get_value("update", Key="before")
    if not IS_CONTROL:
        shutil.rmtree(node.data_directory)
    start_time, commit_count = time.monotonic(), 0
    while time.monotonic() - start_time < OBSERVATION_SECONDS and "value" in (response := node.send_command("update", Key="after")):
        commit_count += 1
        time.sleep(0.1)
    log_event(f"last response of {node.name}: {response}")
    return commit_count

def count_surviving_rows(node):
    return (node.start_process(may_fail=True) and node.list_keys(8) or []).count("after")

def run_deletion():
    nodes = [Node("booking-1"), Node("payments-1")]
    write_directory([{**LISTED_PAYMENTS, "replicas": 1}, SINGLE_BOOKING], nodes)
    start_services(nodes)
    nodes[0].get_value("wait_for_call", CallID=nodes[0].get_value("call", Key="call-1"))
    time.sleep(2)
    outcomes = {node.name: {"confirmed": count_commits_after_deletion(node)} for node in nodes}
    kill_nodes(nodes)
    for node in nodes:
        outcomes[node.name]["lost"] = outcomes[node.name]["confirmed"] - count_surviving_rows(node)
    return not any(outcome["lost"] for outcome in outcomes.values()), "no Update that starts after the deletion is confirmed and lost", outcomes

run_case(run_deletion)
