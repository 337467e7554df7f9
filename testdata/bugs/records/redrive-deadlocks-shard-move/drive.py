"""Follows "Move shards" of docs/operations.md while a re-drive in a moving shard waits for a refund."""
from cluster import IS_CONTROL, wait_until
from listed_cluster import run_case

OLD_SHARDS = {"booking-1": "0-1021", "booking-2": "1022", "booking-3": "1023", "payments-1": ""}
NEW_SHARDS = {**OLD_SHARDS, "booking-1": "0", "booking-2": "1-1022"}


def execute_case(cluster):
    cluster.set_flag("dock-refusal")
    cluster.set_flag("provider-outage")
    call_id = cluster.submit_booking("b1")
    cluster.require_state(call_id, "failed")
    cluster.set_flag("dock-refusal", False)
    redrive_id = cluster.redrive_call(call_id)
    wait_until("the re-drive waits", lambda: cluster.get_status(redrive_id)["state"] == "running")
    if not IS_CONTROL:
        cluster.distribute_directory(NEW_SHARDS, ["booking-1"])
        wait_until("booking-1 waits for the run", lambda: "open runs" in cluster.run_command("status", "--json", is_quiet=True).stdout)
    cluster.set_flag("provider-outage", False)
    print("after step 1:", cluster.wait_for_result(redrive_id, 15))
    cluster.distribute_directory(NEW_SHARDS, cluster.nodes)
    print("with the new directory on all nodes:", cluster.wait_for_result(redrive_id, 15))
    cluster.run_command("calls", "list")
    return "refunds: 1", f"refunds: {cluster.list_effects('payments', 'b1').count('refund')}"


run_case(execute_case, OLD_SHARDS)
