"""Follows "Move shards" of docs/operations.md while a call that a short handler has made is open. Its OnResult hook updates the booking's row."""
from cluster import IS_CONTROL, wait_until
from listed_cluster import run_case

OLD_SHARDS = {"booking-1": "0-1021", "booking-2": "1022", "booking-3": "1023", "payments-1": ""}
NEW_SHARDS = {**OLD_SHARDS, "booking-1": "0", "booking-2": "1-1022"}


def execute_case(cluster):
    def finish_charge():
        cluster.set_flag("card-authorized")
        wait_until("OnResult commits", lambda: any(["b1", "paid"] in rows for rows in cluster.read_rows("booking").values()))

    cluster.require_state(cluster.submit_booking("b1"), "done")
    cluster.distribute_directory(NEW_SHARDS, ["booking-1"])
    is_released = lambda: cluster.run_command("status", "--instance", "booking-1", is_quiet=True).returncode == 0
    if IS_CONTROL or not wait_until("the release", is_released, 5, is_required=False):
        finish_charge()
        wait_until("the release", is_released)
    for booking, effect in cluster.read_rows("booking")["booking-1"]:
        cluster.send_request("booking-2", "insert", booking=booking, effect=effect)
    cluster.distribute_directory(NEW_SHARDS, cluster.nodes)
    cluster.wait_until_ready()
    finish_charge()
    print(cluster.read_rows("booking"), cluster.read_rows("payments"))
    return "paid", cluster.send_to_booking("state", booking="b1")


run_case(execute_case, OLD_SHARDS)
