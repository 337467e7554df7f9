"""Sends the inputs of C5, C13 and json-rename-inside-wrapper in an optional[T]."""
from harness import report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()
SENT = {"embedded_marshaler": "500", "string_to_bytes": '"MSKU12345678"', "bytes_to_string": '"MSKU12345678"', "rename_in_map": "500"}
with Cluster() as cluster:
    cluster.start_nodes()
    received = {name: cluster.run_operation("node-1", name)["value"] for name in SENT}
report_result([], [f"{name}: {sent} arrived as {received[name]}" for name, sent in SENT.items() if received[name] not in (sent, "refused")])
