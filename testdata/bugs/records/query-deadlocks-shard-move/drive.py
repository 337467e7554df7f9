"""Follows "Move shards" of docs/operations.md while a booking in a moving shard is open."""
from cluster import IS_CONTROL, wait_until
from listed_cluster import run_case

OLD_SHARDS = {"booking-1": "0-1021", "booking-2": "1022", "booking-3": "1023", "payments-1": ""}
NEW_SHARDS = {**OLD_SHARDS, "booking-1": "0", "booking-2": "1-1022"}


def execute_case(cluster):
    if IS_CONTROL:
        cluster.set_flag("control")
    call_id = cluster.submit_booking("b1")
    read_output = lambda *arguments: cluster.run_command(*arguments, is_quiet=True).stdout
    wait_until("the charge runs", lambda: read_output("calls", "list", "--method", "payments.charge", "--state", "running", "--ids"))
    cluster.distribute_directory(NEW_SHARDS, ["booking-1"])
    wait_until("booking-1 waits for the run", lambda: "open runs" in read_output("status", "--json"))
    cluster.set_flag("card-authorized")
    print("after step 1:", cluster.wait_for_result(call_id, 15))
    cluster.distribute_directory(NEW_SHARDS, cluster.nodes)
    print("with the new directory on all nodes:", status := cluster.wait_for_result(call_id, 15))
    print(*read_output("calls", "show", call_id).splitlines()[:2], sep="\n")
    cluster.run_command("status", "--problems")
    return "done", status["state"]


run_case(execute_case, OLD_SHARDS)
