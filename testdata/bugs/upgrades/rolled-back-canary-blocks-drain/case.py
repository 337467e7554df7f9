import pathlib

from harness import IS_CONTROL
from harness.services.workflow.listed import run_case, set_up_case

set_up_case()


def restart_node(cluster, node, release):
    cluster.stop_node(node)
    cluster.start_node(node, release)


def execute_case(cluster):
    """A canary takes requests before its first Setup, and is rolled back. With CONTROL=1, that node restarts with its former executable."""
    canary_path = pathlib.Path("bin/service-2")
    canary_path.write_bytes(pathlib.Path("bin/service-1").read_bytes() + b"release 2")
    canary_path.chmod(0o700)
    restart_node(cluster, "booking-1", 1 if IS_CONTROL else 2)
    for call_id in [cluster.send_request("booking-1", "submit", booking=f"b{index}") for index in range(12)]:
        cluster.require_state(call_id, "done")
    cluster.wait_until_ready()
    restart_node(cluster, "booking-1", 1)
    cluster.wait_until_ready()
    result = cluster.run_cli("drain", "booking-3", "--abandon-service", "--wait", "25s")
    return 0, result.returncode


run_case(execute_case, {"booking-1": "0-340", "booking-2": "341-681", "booking-3": "682-1023"})
