"""Follows "Remove an instance" in docs/operations.md for a single copy, while a client submits new keys. The removed node stops one
second before the others reload their directory. In the control it stops after that."""
from cluster import *

nodes = ["payments-0", "booking-0", "booking-1", "booking-2"]
addresses, final_shards = {name: allocate_address() for name in nodes}, {"booking-0": "0-255", "booking-1": "256-1023"}

def set_directory(names, shards):
    write_directory([{"name": "booking", "replicas": 1}], [build_entry(name, addresses[name], shards=shards.get(name, "")) for name in names])
    assert all(pod.get_value("reload") for pod in list_pods() if pod.name in names)

set_up_environment()
set_directory(nodes, {**final_shards, "booking-1": "256-511", "booking-2": "512-1023"})
[pod.wait_until_started() for pod in [Pod(name, addresses[name]) for name in nodes]]
assert wait_until_healthy() and submit_charges(pods["booking-0"], create_keys(100), 20) == 100
assert wait_until(lambda: execute_cli("drain", "--abandon-keys", "booking-2").returncode == 0, 60)
set_directory(nodes, final_shards)
assert submit_charges(pods["booking-0"], create_keys(100), 20) == 100
IS_CONTROL or pods["booking-2"].delete()
counts = {}
client = start_thread(lambda: counts.update(during_removal=submit_charges(pods["booking-0"], create_keys(100), int(os.environ.get("TIMEOUT", 25)))))
time.sleep(1)
set_directory(nodes[:3], final_shards)
IS_CONTROL and pods["booking-2"].delete()
counts["after_removal"] = submit_charges(pods["booking-0"], create_keys(100), 20)
client.join()
log(dict(load_errors))
report_result({"after_removal": 100, "during_removal": 100}, counts)
