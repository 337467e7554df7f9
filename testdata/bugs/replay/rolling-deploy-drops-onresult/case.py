from harness import IS_CONTROL, wait_or_raise, wait_until
from harness.services.workflow import run_case, set_up_case

set_up_case(revisions=[None, None])
CALL_COUNT = 30


def execute_case(cluster):
    def count_rows(service):
        return sum(len(rows) for rows in cluster.read_rows(service).values())

    for node in cluster.list_nodes("booking"):
        cluster.stop_node(node)
        cluster.start_node(node, release=2)
        cluster.wait_until_ready()
        if node == ("booking-3" if IS_CONTROL else "booking-1"):  # In the control, the requests arrive after the deploy.
            wait_or_raise(lambda: cluster.send_request("booking-1", "effects"), 30, "booking-1 runs an instance")
            for index in range(CALL_COUNT):
                cluster.send_request("booking-1", "pay", booking=f"b{index}")
    wait_until(lambda: count_rows("booking") == CALL_COUNT, 10)
    return {"charges": CALL_COUNT, "OnResult commits": CALL_COUNT}, {"charges": count_rows("payments"), "OnResult commits": count_rows("booking")}


run_case(execute_case, instance_count=3)
