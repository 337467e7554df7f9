"""Commits a cancel of a finished call after a failover, and asks the partitioned former leader for its outcome. CONTROL=1 has no partition."""
import threading, time

from harness import IS_CONTROL, report_verdict
from harness.network import restore_network
from harness.services.call_trees import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    for round_number in range(1, 6):
        assert cluster.wait_until_healthy(30)
        time.sleep(3)
        leader = cluster.get_leaders()["front.0"]
        follower = next(node for node in cluster.list_nodes("front") if node != leader)
        request = {"name": f"t{round_number}", "method": "ledger.short", "routing_key": "key1"}
        call = cluster.send_operation(leader, "tx_call", instance="front.0", name=request["name"], request=request)
        if "error" in call:
            continue
        assert "error" not in cluster.send_operation(follower, "wait", 20000, id=call["id"], key="ledger.short")
        if not IS_CONTROL:
            cluster.block_links([leader], [node for node in cluster.nodes if node != leader])
        cancel_id = cluster.send_operation(follower, "cancel", 20000, id=call["id"])["cancel_id"]
        restore_timer = threading.Timer(3, restore_network)
        restore_timer.start()
        answers = [cluster.send_operation(node, "wait_cancel", 30000, cancel_id=cancel_id) for node in (follower, leader)]
        restore_timer.join()
        expected, actual = (answer.get("error") or f"State={answer['state']} Stopped={answer['stopped']}" for answer in answers)
        if is_denied := answers[1].get("code") == "unknown_call":
            break
print(f"round {round_number}: Node.Cancel at {follower} has returned {cancel_id}")
report_verdict(not is_denied, f"{expected} (WaitCancel at {follower})", f"{actual} (a later WaitCancel at {leader})")
