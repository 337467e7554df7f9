"""A request must arrive exactly, or be refused with invalid_payload. One has a map whose string keys implement MarshalText, and one an embedded
pointer to a struct whose fields are all omitted. With CONTROL=1, the same values are in a slice, and the struct has a field that is sent."""
from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    cluster.start_nodes()
    expected, actual = {}, {}
    for order in ["control"] if IS_CONTROL else ["map_key", "embedded_pointer"]:
        reply = cluster.run_operation(cluster.nodes[0], "send_order", order=order)
        if reply.get("code") != "invalid_payload":
            expected[order], actual[order] = reply["value"]["sent"], reply["value"]["received"]
    report_result(expected, actual)
