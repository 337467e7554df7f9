"""Lowers replicas from 3 to 1, and restarts the sole voter's process while a caller is down. With CONTROL=1, replicas is 1 from the start."""
import json, re, time

from harness import IS_CONTROL, report_result, wait_until
from harness.processes import read_log
from harness.services.event_log import Cluster, set_up_case

set_up_case()
PAYMENTS_NODES = ["payments-1", "payments-2", "payments-3"]


def set_replica_count(replica_count):
    with open("directory.yaml") as file:
        directory = json.load(file)
    directory["services"][0]["replicas"] = replica_count
    with open("directory.yaml", "w") as file:
        json.dump(directory, file)


def find_sole_voter():
    for name in PAYMENTS_NODES:
        if re.search(r'"members": \[\{[^}]*\}\]', json.dumps(cluster.send_request(name, "stats"))):
            return name


with Cluster(["booking-1", *PAYMENTS_NODES], node_services=["payments"]) as cluster:
    set_replica_count(1 if IS_CONTROL else 3)
    cluster.start_nodes()
    cluster.wait_for_state("booking-1", cluster.run_request("booking-1", "call", method="charge", name="order-1"))
    set_replica_count(1)
    for name in PAYMENTS_NODES:
        cluster.stop_node(name)
        cluster.start_nodes(name)
        time.sleep(1)
    leader = wait_until(find_sole_voter, 40)
    assert leader, "no node has become the sole voter after 40 s"
    cluster.wait_for_state("booking-1", cluster.run_request("booking-1", "call", method="charge", name="order-2"))
    cluster.kill_node("booking-1")
    cluster.kill_node(leader)
    cluster.start_nodes(leader)
    is_available = cluster.wait_for_kernel(leader, 10)
    print(*read_log(leader).splitlines()[-4:], sep="\n")
    report_result("is_available=True", f"{is_available=}")
