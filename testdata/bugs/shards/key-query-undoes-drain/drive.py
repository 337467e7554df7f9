"""Follows "Remove an instance" in docs/operations.md for payments-3, which received shards within IdempotencyKeyRetention.
In the control it has had those shards from the start. DEFAULT_RETENTION=1 uses the default settings, and takes 11 minutes.
ONE_RELOAD=1 performs steps 3 and 4 with one new directory."""
from listed_service import *

USES_DEFAULTS = os.environ.get("DEFAULT_RETENTION") == "1"
nodes, moved_shards = [f"payments-{index}" for index in range(4)], range(768, 1024)
final_shards = {"payments-0": "0-255", "payments-1": "256-511", "payments-2": "512-1023"}
even_shards = {**final_shards, "payments-2": "512-767", "payments-3": "768-1023"}
set_up_environment()
set_listed_nodes(nodes, even_shards if IS_CONTROL else {**final_shards, "payments-2": "512-999", "payments-3": "1000-1023"})
[pod.wait_until_started() for pod in [Pod(name, addresses[name], [] if USES_DEFAULTS else ["-retention", "64s"]) for name in nodes + BOOKING_NODES]]
assert wait_until_healthy() and wait_until_ready()
assert submit_charges(pods["payments-0"], create_keys(100), 20) == 100
set_listed_nodes(nodes, even_shards)
assert wait_until_healthy() and submit_charges(pods["payments-0"], create_keys(100), 20) == 100

assert wait_until(lambda: execute_cli("drain", "--abandon-keys", "payments-3").returncode == 0, 60)  # Step 2.
copy_rows("payments-3", "payments-2", moved_shards)  # Step 3.
time.sleep(605 if USES_DEFAULTS else 5)  # The copy lasts for one interval of queryFormerOwners.
if os.environ.get("ONE_RELOAD") != "1":
    set_listed_nodes(nodes, final_shards)
    assert submit_charges(pods["payments-0"], create_keys(100), 20) == 100
assert execute_cli("drain", "--abandon-keys", "payments-3").returncode == 0
set_listed_nodes(nodes[:3], final_shards)  # Step 4.
assert pods["payments-3"].delete() == 0
is_healthy = wait_until_healthy(10)
confirmed_count = submit_charges(pods["payments-0"], create_keys(100), 15)
keyed_count = submit_charges(pods["booking-0"], create_keys(100), 5)
log(f"is_healthy={is_healthy}", dict(load_errors), "\n" + execute_cli("status").stdout)
report_result({"confirmed_submits": 100, "confirmed_keyed_calls": 100}, {"confirmed_submits": confirmed_count, "confirmed_keyed_calls": keyed_count})
