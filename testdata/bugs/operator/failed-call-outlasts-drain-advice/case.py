"""Follows "Remove an instance" with an IdempotencyKeyRetention of 2 s, after some submitted calls have failed. With CONTROL=1 they succeed."""
from cluster import *

def move_shards(directory):
    successor, removed = directory["instances"][-2:]
    successor["shards"] = "0-1023"
    del removed["shards"]

def run_removal():
    start_cluster({"front": {"node_count": 1}, "payments": {"node_count": 2, "replicas": 1}}, flags=["-retention", "2s"])
    if not IS_CONTROL:
        start_outage("card", "declined")
    for index in range(20):
        request = {"token": f"order-{index}", "dependency": "card"}
        require_value("value" in nodes["payments-1"].send_command("call", instance="", method="front.charge", requests=[request]), "Submit succeeds")
    edit_directory(move_shards, ["payments-2"])
    require_value(wait_until_healthy(), "the old owner has released its shards")
    edit_directory(lambda directory: None)
    wait_until(lambda: execute_cli("drain", "payments-2", "--abandon-failed").returncode == 0, 20, 1)
    result = execute_cli("drain", "payments-2", "--abandon-failed", is_printed=True)
    expected = "after ten times IdempotencyKeyRetention, the drain completes or names the failed calls"
    is_correct = result.returncode == 0 or "failed" in result.stderr.lower() or "FailureRetention" in result.stderr
    return expected, expected if is_correct else result.stderr.strip()

run_case(run_removal)
