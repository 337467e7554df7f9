"""Follows "Remove an instance" of docs/operations.md for booking-4, which gets no client request."""
import itertools, signal
from cluster import IS_CONTROL, wait_until
from listed_cluster import run_case

REMAINING_SHARDS = {"booking-1": "0-255", "booking-2": "256-511", "booking-3": "512-1023", "payments-1": ""}
DRAIN_FLAGS = ["--abandon-keys"] if IS_CONTROL else []


def execute_case(cluster):
    key = next(key for key in map("order-{}".format, itertools.count()) if cluster.send_request("booking-1", "shard", key=key) >= 768)
    submit_charge = lambda: cluster.try_request("booking-1", "charge", key=key)
    call_id = submit_charge() if IS_CONTROL else None
    assert cluster.run_command("drain", "booking-4", *DRAIN_FLAGS).returncode == 0
    call_id = call_id or submit_charge()
    print("Submit at booking-1 returned", call_id)
    cluster.distribute_directory(REMAINING_SHARDS, list(REMAINING_SHARDS))
    cluster.stop_node("booking-4", signal.SIGTERM)
    call_id = call_id or wait_until("the repetition of a refused Submit", submit_charge)
    read_charges = lambda: cluster.list_effects("payments", key)
    wait_until("the charge", read_charges, 25, is_required=False)
    cluster.run_command("status")
    return ["charge"], read_charges()


run_case(execute_case, {**REMAINING_SHARDS, "booking-3": "512-767", "booking-4": "768-1023"})
