"""The deploy that upgrades from 0579392 adds an OnResult hook, and its first node submits calls. The control deploys the same hook after the upgrade."""
import signal
from cluster import run_case, wait_until

CALL_COUNT = 30


def execute_case(cluster):
    def count_rows(service):
        return sum(len(rows) for rows in cluster.read_rows(service).values())

    for node in cluster.list_nodes("booking"):
        cluster.stop_node(node, signal.SIGTERM)
        cluster.start_node(node, release=2)
        cluster.wait_until_ready()
        if node == "booking-1":
            wait_until("booking-1 runs an instance", lambda: cluster.send_request(node, "effects"))
            for index in range(CALL_COUNT):
                cluster.send_request(node, "pay", booking=f"b{index}")
    wait_until("all hooks", lambda: count_rows("booking") == CALL_COUNT, timeout=10, is_required=False)
    return {"charges": CALL_COUNT, "OnResult commits": CALL_COUNT}, {"charges": count_rows("payments"), "OnResult commits": count_rows("booking")}


run_case(execute_case, instance_count=3)
