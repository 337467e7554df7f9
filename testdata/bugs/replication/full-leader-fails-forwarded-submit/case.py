"""The disk of the node that runs payments.0 is full. A Submit at another node fails with disk_full instead of waiting for the failover.

CONTROL=1 fills the disk of a follower."""
import os, subprocess

from harness import IS_CONTROL, require_condition, wait_until
from harness.processes import run_shell
from harness.services.scripted import define_cluster, find_leader, nodes, run_case, set_up_case, start_defined_cluster, wait_until_healthy

set_up_case()

def submit_with_full_disk(round_index):
    """Returns whether a Submit fails with disk_full. The calls exceed the space that the files have already allocated."""
    require_condition(wait_until_healthy(), "status exits with 0")
    leader = require_condition(wait_until(lambda: find_leader("payments.0"), 30), "a node runs payments.0").name
    client, follower = (name for name in nodes if name != leader)
    filler_path = f"{follower if IS_CONTROL else leader}/filler"
    subprocess.run(f"cat /dev/zero > {filler_path}", shell=True, stderr=subprocess.DEVNULL)
    requests = ({"token": f"{round_index}-{index}", "routing_key": "truck", "padding": "x" * 100_000} for index in range(60))
    results = (nodes[client].send_command("call", 10, method="payments.charge", requests=[request]) for request in requests)
    has_failed = any(result.get("code") == "disk_full" for result in results)
    os.remove(filler_path)
    return has_failed

def run_submissions():
    define_cluster({"payments": {"node_count": 3, "instances": 1}})
    for name in nodes:
        run_shell(f"mkdir {name} && mount -t tmpfs -o size=200m tmpfs {name}")
    start_defined_cluster()
    # The instance can move before a Submit fails, so the fault is repeated.
    return {"has_failed": False}, {"has_failed": any(map(submit_with_full_disk, range(1 if IS_CONTROL else 6)))}

run_case(run_submissions)
