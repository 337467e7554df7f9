"""booking-0 is backed up, gives shards to booking-1, and is then restored and recovered. Its backup has every idempotency key.
In the control, the backup follows the move."""
from cluster import *

nodes = ["payments-0", "payments-1", "booking-0", "booking-1"]
addresses = {name: allocate_address() for name in nodes}

def assign_shards(first_shards, second_shards):
    shards = {"payments-0": "0-511", "payments-1": "512-1023", "booking-0": first_shards, "booking-1": second_shards}
    write_directory([{"name": "booking", "replicas": 1}], [build_entry(name, addresses[name], shards=shards[name]) for name in nodes])
    assert all(pod.get_value("reload") for pod in list_pods())

def create_backup():
    result = execute_cli("backup", "--database", DATABASE_PATH, "backup.db")
    assert result.returncode == 0, result.stdout

DATABASE_PATH = "data/booking-0/booking-0.db"
set_up_environment()
assign_shards("0-511", "512-1023")
[pod.wait_until_started() for pod in [Pod(name, addresses[name]) for name in nodes]]
keys = create_keys(100)
assert wait_until_healthy() and submit_charges(pods["booking-1"], keys, 20) == 100
IS_CONTROL or create_backup()
assign_shards("0-255", "256-1023")
assert wait_until_healthy() and submit_charges(pods["booking-1"], keys, 20) == 100 and check_charges(2)["duplicated"] == 0
IS_CONTROL and create_backup()

pods["booking-0"].stop_process(signal.SIGKILL)
shutil.rmtree("data/booking-0"), os.mkdir("data/booking-0"), shutil.copy("backup.db", DATABASE_PATH)
recovery = execute_cli("recover", "--database", DATABASE_PATH, certificate="services/booking")
log(recovery.stdout)
assert recovery.returncode == 0
pods["booking-0"].start_process(), pods["booking-0"].wait_until_started()
assert wait_until_healthy()
# A short retention at booking-1, which has none of the moved keys, reduces its query interval from 10 minutes to 3 s.
pods["booking-1"].stop_process()
pods["booking-1"].arguments = ["-retention", "48s"]
pods["booking-1"].start_process(), pods["booking-1"].wait_until_started()
assert wait_until_healthy()
time.sleep(4)  # No command shows Stats.FormerOwners.
assert submit_charges(pods["booking-1"], keys, 20) == 100
report_result({"unavailable_instances": 0, "lost": 0, "duplicated": 0}, check_charges(2))
