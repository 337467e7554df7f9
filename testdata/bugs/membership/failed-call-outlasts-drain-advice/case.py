"""Drains the only instance of a service with an IdempotencyKeyRetention of 2 s, after some submitted calls have failed.
With CONTROL=1 they succeed."""
from harness import IS_CONTROL, require_condition, wait_until
from harness.services.scripted import nodes, run_case, run_cli, set_up_case, start_cluster, start_outage

set_up_case()

def run_removal():
    start_cluster({"front": {"node_count": 1}, "payments": {"node_count": 1}}, flags=["-retention", "2s", "-key-retention", "2s"])
    if not IS_CONTROL:
        start_outage("card", "declined")
    for index in range(20):
        request = {"token": f"order-{index}", "dependency": "card"}
        require_condition("value" in nodes["payments-1"].send_command("call", instance="", method="front.charge", requests=[request]), "Submit succeeds")
    wait_until(lambda: run_cli("drain", "payments-1", "--abandon-failed").returncode == 0, 20, 1)
    result = run_cli("drain", "payments-1", "--abandon-failed", is_printed=True)
    expected = "after ten times IdempotencyKeyRetention, the drain completes"
    return expected, expected if result.returncode == 0 else result.stderr.strip()

run_case(run_removal)
