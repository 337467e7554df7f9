"""A new node accepts a signal with 36 KB of XML, and the client repeats it at a 0579392 node. The control has no markup."""
import json
from http_cluster import Cluster
from verdict import IS_CONTROL, report_result

with Cluster(["./http_service", "./http_service", "./old_http_service"]) as cluster:
    cluster.wait_for_leader()
    call_id = cluster.post_request(0, "/calls/shop.approve", "order-1", "{}")[1]["id"]
    body = json.dumps({"name": ("(id)123(/id)" if IS_CONTROL else "<id>123</id>") * 3000})
    first, repetition = (cluster.post_request(index, f"/calls/{call_id}/signals/approval", "signal-1", body) for index in (0, 2))
print(f"first: {first}\nrepetition: {repetition}")
report_result("denies a committed signal: False", f"denies a committed signal: {first[0] == 204 and repetition[0] not in (204, 503)}")
