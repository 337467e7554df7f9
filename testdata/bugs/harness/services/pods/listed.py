"""A service "payments" with one instance per listed node, and a caller "booking" with three listed nodes."""
import collections, shutil

from harness import log_event, wait_until
from harness.cli import run_cli_with_tls
from harness.directory import build_host_entry
from harness.services.pods import (
    Pod, allocate_address, create_keys, init_service, list_pods, pods, submit_charges, wait_until_healthy, wait_until_ready, write_directory)

BOOKING_NODES = [f"booking-{index}" for index in range(3)]
addresses = collections.defaultdict(allocate_address)


def set_listed_nodes(payment_nodes, shards=None, reloading_nodes=None):
    """Writes the directory, and has reloading_nodes, by default all, reload it. shards maps an instance to its shards."""
    entries = [build_host_entry(name, addresses[name], shards=(shards or {}).get(name, "")) for name in payment_nodes + BOOKING_NODES]
    write_directory([{"name": "booking", "instances": 3, "keyed": True}], entries)
    assert all(pods[name].get_value("reload") for name in reloading_nodes or pods)

def find_leader(instance):
    return next((pod for pod in list_pods() if instance in (pod.get_value("select", "SELECT 1") or {})), None)

def start_nodes(names):
    [pod.wait_until_started() for pod in [Pod(name, addresses[name]) for name in names]]

def start_services(payment_nodes, shards=None):
    set_listed_nodes(payment_nodes, shards)
    start_nodes(payment_nodes + BOOKING_NODES), init_service("--all")
    assert wait_until_healthy() and wait_until_ready()
    assert all(submit_charges(pod, create_keys(100), 20, IsKeyless=not shards) == 100 for pod in list_pods("booking"))

def remove_instance(name):
    """Follows the steps of `callkernel drain --help`, and deletes the disk after Shutdown has returned nil."""
    assert wait_until(lambda: run_cli_with_tls("drain", name).returncode == 0, 60)
    set_listed_nodes([pod.name for pod in list_pods("payments") if pod.name != name])
    assert pods[name].delete() == 0, f"Shutdown of {name} returned an error"
    shutil.rmtree("data/" + name)
    assert wait_until_healthy()
    log_event(name, "is drained and removed; Shutdown returned nil and `callkernel status` exits with 0")
