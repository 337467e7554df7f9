"""Sends 500 cents to a handler whose type has moved that field into a struct that the payload omits."""
from harness import report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    cluster.start_nodes()
    report_result("refused", cluster.run_operation("node-1", "move")["value"])
