"""A follower from DNS shuts down while the copy to its replacement needs more than 5 minutes. The control does not limit the bandwidth."""
import base64
from cluster import *

ROW_COUNT, RANDOM_BYTES_PER_ROW, RATE = 80, 768 << 10, "1400kbit"  # At least 360 s, even if the snapshot is compressed.
SHUTDOWN_TIMEOUT_SECONDS = 520

def shut_down_during_copy():
    nodes, _ = start_dns_payments()
    for _ in range(ROW_COUNT):
        wait_for_leader(nodes).get_value("update", Key=base64.b64encode(os.urandom(RANDOM_BYTES_PER_ROW)).decode())
    spare = Node("payments-4")
    if not IS_CONTROL:
        run_command(f"tc qdisc add dev veth4 root tbf rate {RATE} burst 16k latency 100ms")
    dns_records["payments"] = nodes + [spare]
    spare.start_process()
    require_condition(wait_until(lambda: "value" in spare.send_command("check_ready") or spare.list_replicas(), 60), "the spare joins")
    leader = wait_for_leader(nodes + [spare])
    follower = next(node for node in nodes if node is not leader)
    start_time = time.monotonic()
    response = follower.send_command("shutdown", SHUTDOWN_TIMEOUT_SECONDS)
    duration = time.monotonic() - start_time
    if "error" in response:
        require_condition(response["code"] == "replicas_needed" and duration < SHUTDOWN_TIMEOUT_SECONDS, f"Shutdown ends before its context: {response}")
    return "value" in response, "Shutdown returns nil after the copy", f"{response.get('code', 'nil')} after {duration:.0f} s"

run_case(shut_down_during_copy)
