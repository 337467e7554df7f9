"""One backup is recovered twice, and no peer learns of the first recovery. The clock of that one is an hour ahead, except in the control."""
import os, shutil, socket, subprocess
from clock import set_clock_offset
from cluster import IS_CONTROL, Cluster, report_result

def recover_and_read_revision(cluster, call_id, offset_seconds):
    data_directory, path = cluster.get_data_directory("booking-1"), cluster.get_database_path("booking-1")
    shutil.rmtree(data_directory), os.mkdir(data_directory), shutil.copy("backup.db", path)
    with socket.create_server((f"127.0.0.{cluster.get_index('payments-1')}", 7000)) as silent_peer:
        silent_peer.settimeout(40)
        recovery = subprocess.Popen(["./callkernel", "recover", "--database", path, "--directory", "directory.yaml", "--insecure", "--timeout", "8s"],
                                    stdout=subprocess.DEVNULL)
        with silent_peer.accept()[0]:  # The recovery reads the clock for its revisions only after the timeout of this dial.
            set_clock_offset(recovery, offset_seconds)
            if recovery.wait(60) != 3:
                raise RuntimeError(f"recover exited with {recovery.returncode}; expected 3")
    cluster.start_processes("booking-1")
    revision = cluster.run_request("booking-1", "status", id=call_id)["revision"]
    cluster.stop_process("booking-1")
    return revision

with Cluster(["booking-1", "payments-1"]) as cluster:
    cluster.start_processes()
    cluster.wait_for_state("booking-1", cluster.run_request("booking-1", "call", method="charge", name="order-1"))
    cluster.stop_process("payments-1")
    call_id = cluster.run_request("booking-1", "call", method="charge", name="order-2")
    subprocess.run(["./callkernel", "backup", "--database", cluster.get_database_path("booking-1"), "backup.db"], check=True)
    cluster.stop_process("booking-1")
    revisions = [recover_and_read_revision(cluster, call_id, offset_seconds) for offset_seconds in (0 if IS_CONTROL else 3600, 0)]
report_result(f"revisions {sorted(revisions)}", f"revisions {revisions}")
