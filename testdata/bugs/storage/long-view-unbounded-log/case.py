"""One View of an instance stays open. That instance commits one row, and another instance overwrites one row of 1 MiB 800 times."""
import os, threading, time

from harness import IS_CONTROL, report_result, wait_until
from harness.processes import read_memory_mib
from harness.services.ledger import Cluster, build_blob, build_statement, set_up_case

set_up_case()
MAX_LOG_MIB, MAX_RESIDENT_MIB = 200, 500  # The documented bounds are about 130 MiB, and that plus 128 MiB.

with Cluster(instance_count=2) as cluster:
    def get_peak_resident_mib():
        return read_memory_mib(cluster.processes[reader_node], "VmHWM")

    cluster.start_all_nodes()
    leaders = cluster.wait_for_stable_leaders()
    (read_instance, reader_node), (written_instance, writer_node) = leaders.items()
    for instance, node in leaders.items():
        cluster.run_steps(node, instance, "migrate", ["CREATE TABLE items (id INTEGER PRIMARY KEY, data BLOB)"])
    if not IS_CONTROL:
        threading.Thread(target=cluster.send_steps, args=(reader_node, read_instance, "view", [{"sleep_ms": 300_000}], 300), daemon=True).start()
    time.sleep(0.5)
    cluster.run_steps(reader_node, read_instance, "update", ["INSERT INTO items VALUES (1, NULL)"])
    for index in range(800):
        cluster.run_steps(writer_node, written_instance, "update", [build_statement("REPLACE INTO items VALUES (1, ?)", build_blob(index, 1 << 20))])
        time.sleep(0.015)
    log_mib = sum(os.path.getsize(f"{cluster.get_log_directory(reader_node)}/log-{index}") for index in (0, 1)) >> 20
    resident_mib = get_peak_resident_mib()
    cluster.kill_node(reader_node)
    cluster.start_node(reader_node)
    if not wait_until(lambda: cluster.list_replicas(reader_node), 60):
        raise RuntimeError(f"{reader_node} has not started")
    print(f"log: {log_mib} MiB; peak resident memory: {resident_mib} MiB, and {get_peak_resident_mib()} MiB in the next start")
template = f"log below {MAX_LOG_MIB} MiB: {{}}; memory below {MAX_RESIDENT_MIB} MiB: {{}}"
report_result(template.format(True, True), template.format(log_mib < MAX_LOG_MIB, resident_mib < MAX_RESIDENT_MIB))
