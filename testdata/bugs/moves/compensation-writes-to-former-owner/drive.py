"""Follows "Move shards" of docs/operations.md while an order of another service has a done child, whose OnCompensate uses WithSameInstanceAs.
In the control, the order is declined before the move."""
from cluster import IS_CONTROL, wait_until
from listed_cluster import run_case

OLD_SHARDS = {"booking-1": "0-1021", "booking-2": "1022", "booking-3": "1023", "payments-1": ""}
NEW_SHARDS = {**OLD_SHARDS, "booking-1": "0", "booking-2": "1-1022"}


def execute_case(cluster):
    def decline_order():
        cluster.try_request("payments-1", "signal", id=order_id, name="decline", payload="declined")
        wait_until("the compensation is final", lambda: cluster.read_rows("payments")["payments-1"])

    order_id = cluster.send_request("payments-1", "order", booking="b1")
    wait_until("the hold commits", lambda: cluster.read_rows("booking")["booking-1"])
    if IS_CONTROL:
        decline_order()
    cluster.distribute_directory(NEW_SHARDS, ["booking-1"])
    is_released = lambda: cluster.run_command("status", "--instance", "booking-1", is_quiet=True).returncode == 0
    if not wait_until("the release", is_released, 5, is_required=False):
        decline_order()
        wait_until("the release", is_released)
    for booking, effect in cluster.read_rows("booking")["booking-1"]:
        cluster.send_request("booking-2", "insert", booking=booking, effect=effect)
    cluster.distribute_directory(NEW_SHARDS, cluster.nodes)
    cluster.wait_until_ready()
    decline_order()
    print(cluster.read_rows("booking"), cluster.read_rows("payments"))
    return "released", cluster.send_to_booking("state", booking="b1")


run_case(execute_case, OLD_SHARDS)
