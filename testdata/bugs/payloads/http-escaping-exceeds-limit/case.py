"""Submits a body of 2 MB, half of MaxPayloadBytes, that contains XML."""
from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()
text = ("[id]1234[/id]" if IS_CONTROL else "<id>1234</id>") * 160_000
with Cluster() as cluster:
    cluster.start_nodes()
    status_code, body = cluster.send_request("node-1", "POST", "/calls/booking.upload?wait=20s", {"id": "1", "text": text}, key="1")
report_result((200, len(text)), (status_code, body.get("response", body)))
