"""Re-drives a failed call, and reads both statuses at every node. CONTROL=1 reads only at the node that runs the instance."""
import time

from harness import IS_CONTROL, report_verdict
from harness.services.call_trees import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    request = {"name": "t1", "method": "ledger.short", "routing_key": "key1", "fail_until": time.time() + 3}
    owner = cluster.get_leaders()["front.0"]
    response = cluster.send_operation(owner, "tx_call", instance="front.0", name="t1", request=request)
    assert "id" in response, response
    failed_id = response["id"]
    assert cluster.send_operation(owner, "wait", id=failed_id, key="ledger.short")["code"] == "planned"
    revision_before = cluster.send_operation(owner, "status", id=failed_id)["statuses"][0]["revision"]
    time.sleep(4)
    owner = cluster.get_leaders()["front.0"]
    redrive_id = cluster.send_operation(owner, "tx_redrive", instance="front.0", name="r1", id=failed_id)["id"]
    assert "error" not in cluster.send_operation(owner, "wait", id=redrive_id, key="ledger.short")
    links = {}
    for node in [owner] if IS_CONTROL else cluster.list_nodes("front"):
        failed, redrive = (cluster.send_operation(node, "status", id=call_id)["statuses"][0] for call_id in (failed_id, redrive_id))
        links[node] = (failed.get("redriven_as", ""), redrive.get("redrives", ""))
print(f"{owner} runs the instance; the failed call's revision was {revision_before} before the re-drive, and is {failed['revision']}")
report_verdict(set(links.values()) == {(redrive_id, failed_id)}, f"(RedrivenAs, Redrives) = {(redrive_id, failed_id)} at every node", f"{links}")
