"""Follows "Remove an instance" of docs/operations.md for booking-4, which gets no client request."""
import itertools, signal
from cluster import IS_CONTROL, wait_until
from listed_cluster import run_case

REMAINING_SHARDS = {"booking-1": "0-255", "booking-2": "256-511", "booking-3": "512-1023"}
DRAIN_FLAGS = ["--abandon-keys"] if IS_CONTROL else []


def execute_case(cluster):
    booking = next(key for key in map("b{}".format, itertools.count()) if cluster.send_request("booking-1", "shard", key=key) >= 768)
    submit_booking = lambda: cluster.try_request("booking-1", "book", booking=booking)
    response = submit_booking() if IS_CONTROL else None
    assert cluster.run_command("drain", "booking-4", *DRAIN_FLAGS).returncode == 0
    for row_booking, _ in cluster.read_rows("booking")["booking-4"]:
        assert cluster.send_request("booking-3", "copy", instance="booking-3", booking=row_booking)
    response = response or submit_booking()
    print("SubmitAndWait at booking-1 returned", response, "and the rows are", cluster.read_rows("booking"))
    assert cluster.run_command("drain", "booking-4", *DRAIN_FLAGS).returncode == 0
    cluster.distribute_directory(REMAINING_SHARDS, list(REMAINING_SHARDS))
    cluster.stop_node("booking-4", signal.SIGTERM)
    response = response or wait_until("the repetition of an unconfirmed request", submit_booking)
    row_count = cluster.send_to_booking("count", booking=booking)
    return "response booked, rows 1", f"response {response}, rows {row_count}"


run_case(execute_case, {**REMAINING_SHARDS, "booking-3": "512-767", "booking-4": "768-1023"})
