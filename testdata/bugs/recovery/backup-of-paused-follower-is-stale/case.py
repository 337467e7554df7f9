"""A follower is paused while the instance commits for 6 s. Its backup must be refused or have the first row. The control omits the pause."""
import signal, sqlite3, subprocess, time

from harness import IS_CONTROL, report_result
from harness.services.ledger import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    cluster.start_all_nodes()
    [(instance, leader)] = cluster.wait_for_stable_leaders(stable_seconds=1).items()
    follower = next(node for node in cluster.nodes if node != leader)
    if not IS_CONTROL:
        cluster.processes[follower].send_signal(signal.SIGSTOP)
    for _ in range(60):
        cluster.run_steps(leader, instance, "update", ["CREATE TABLE IF NOT EXISTS charges (cents)", "INSERT INTO charges VALUES (500)"])
        time.sleep(0.1)
    backup = subprocess.run(["bin/callkernel", "backup", "--database", cluster.get_database_path(follower, instance), "backup.db"])
is_stale = backup.returncode == 0 and not sqlite3.connect("backup.db").execute("SELECT 1 FROM sqlite_master WHERE name = 'charges'").fetchall()
report_result({"is_stale": False}, {"is_stale": is_stale})
