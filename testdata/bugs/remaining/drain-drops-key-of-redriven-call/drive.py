"""A submitted call fails. After IdempotencyKeyRetention, the operator re-drives it, and drains and removes the former owner of its key.
The client then repeats its Submit. CONTROL=1 omits the removal, and shows that the drained instance still deduplicates that key."""
from cluster import *

REMOVED, SUCCESSOR = "payments-2", "payments-1"

def move_shards(directory):
    successor, removed = directory["instances"][-2:]
    successor["shards"] = "0-1023"
    del removed["shards"]

def submit_charge(token):
    request = {"token": token, "dependency": "card"}
    result = nodes[SUCCESSOR].send_command("call", 30, instance="", method="front.charge", requests=[request])
    return require_value(result.get("value"), f"Submit succeeds: {result}")[0]

def wait_for_calls():
    is_empty = lambda listing: listing.returncode == 0 and not listing.stdout.strip()
    require_value(wait_until(lambda: is_empty(execute_cli("calls", "list", "--ids")), 60), "no call is open")

def run_removal():
    start_cluster({"front": {"node_count": 1}, "payments": {"node_count": 2, "replicas": 1}}, flags=["-retention", "2s"])
    start_outage("card", "declined")
    tokens = [f"order-{index}" for index in range(20)]
    call_ids = [submit_charge(token) for token in tokens]
    wait_for_calls()
    edit_directory(move_shards, [REMOVED])
    require_value(wait_until_healthy(), "the old owner has released its shards")
    edit_directory(lambda directory: None)
    wait_until(lambda: "--abandon-failed" in execute_cli("drain", REMOVED).stderr, 60, 1)
    end_outage("card")
    require_value(execute_cli("redrive", *call_ids).returncode == 0, "the re-drives start")
    wait_for_calls()
    require_value(len(count_effects("front")) == len(tokens), "each re-drive has charged")
    drain = execute_cli("drain", REMOVED, is_printed=True)
    require_value(drain.returncode == 0 or "--abandon-keys" in drain.stderr, "the drain completes, or names the idempotency keys")
    if drain.returncode == 0 and not IS_CONTROL:
        stop_nodes([REMOVED], signal.SIGTERM)
        del nodes[REMOVED]
        edit_directory(lambda directory: directory["instances"].pop())
    for token in tokens:
        submit_charge(token)
    wait_for_calls()
    return {"charge_count": len(tokens)}, {"charge_count": sum(count_effects("front").values())}

run_case(run_removal)
