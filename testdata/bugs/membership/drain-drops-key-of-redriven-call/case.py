"""A submitted call fails. After IdempotencyKeyRetention, the operator re-drives it, and drains the only instance of the service.
The drain must name the key, which must still deduplicate a repeated Submit. CONTROL=1 omits that drain."""
from harness import IS_CONTROL, require_condition, wait_until
from harness.services.scripted import count_effects, end_outage, nodes, run_case, run_cli, set_up_case, start_cluster, start_outage

set_up_case()
NODE = "payments-1"

def submit_charge(token):
    request = {"token": token, "dependency": "card"}
    result = nodes[NODE].send_command("call", 30, instance="", method="front.charge", requests=[request])
    return require_condition(result.get("value"), f"Submit succeeds: {result}")[0]

def wait_for_calls():
    is_empty = lambda listing: listing.returncode == 0 and not listing.stdout.strip()
    require_condition(wait_until(lambda: is_empty(run_cli("calls", "list", "--ids")), 60), "no call is open")

def run_removal():
    start_cluster({"front": {"node_count": 1}, "payments": {"node_count": 1}}, flags=["-retention", "2s", "-key-retention", "2s"])
    start_outage("card", "declined")
    tokens = [f"order-{index}" for index in range(20)]
    call_ids = [submit_charge(token) for token in tokens]
    wait_for_calls()
    require_condition(wait_until(lambda: "--abandon-failed" in run_cli("drain", NODE).stderr, 60, 1), "the keys expire")
    end_outage("card")
    require_condition(run_cli("redrive", *call_ids).returncode == 0, "the re-drives start")
    wait_for_calls()
    require_condition(len(count_effects("front")) == len(tokens), "each re-drive has charged")
    if not IS_CONTROL and "--abandon-keys" not in (drain := run_cli("drain", NODE, is_printed=True)).stderr:
        return "the drain names the idempotency keys", f"exit code {drain.returncode}"
    for token in tokens:
        submit_charge(token)
    wait_for_calls()
    return {"charge_count": len(tokens)}, {"charge_count": sum(count_effects("front").values())}

run_case(run_removal)
