"""The node of a drained instance crashes just before its shards are assigned to another. It stays listed, and restarts with its disk.
The control omits the crash."""
from cluster import *

nodes = ["payments-0", "booking-0", "booking-1", "booking-2"]
addresses = {name: allocate_address() for name in nodes}

def assign_shards(shards):
    services = [{"name": "booking", "replicas": int(os.environ.get("REPLICAS", 3))}]
    write_directory(services, [build_entry(name, addresses[name], shards=shards.get(name, "")) for name in nodes])
    assert all(pod.get_value("reload") for pod in list_pods() if pod.process.poll() is None)

set_up_environment()
assign_shards({"booking-0": "0-255", "booking-1": "256-511", "booking-2": "512-1023"})
[pod.wait_until_started() for pod in [Pod(name, addresses[name]) for name in nodes]]
keys = create_keys(100)
assert wait_until_healthy() and submit_charges(pods["booking-0"], keys, 20) == 100
assert wait_until(lambda: execute_cli("drain", "--abandon-keys", "booking-2").returncode == 0, 60)
IS_CONTROL or pods["booking-2"].stop_process(signal.SIGKILL)
assign_shards({"booking-0": "0-255", "booking-1": "256-1023"})
wait_until(lambda: '"owned_shards": "256-1023"' in execute_cli("status", "--json", "--instance", "booking-1").stdout, 5)
if not IS_CONTROL:
    pods["booking-2"].start_process(), pods["booking-2"].wait_until_started()
assert wait_until(lambda: execute_cli("drain", "--abandon-keys", "booking-2").returncode == 0, 60)
assert submit_charges(pods["booking-0"], keys, 20) == 100
report_result({"unavailable_instances": 0, "lost": 0, "duplicated": 0}, check_charges(1))
