"""Moves a crashed single copy with tar, as "Move a database" in docs/recovery.md says. Its files without the log, which earlier releases
moved, must be refused, and so must the whole directory until the move is declared. CONTROL=1 copies with cp."""
import os, pathlib, shutil, subprocess

from harness import IS_CONTROL, wait_until
from harness.processes import read_log
from harness.services.scripted import (
    find_leader, nodes, run_case, select_rows, send_to_instance, set_up_case, start_cluster, start_nodes, stop_nodes, wait_until_healthy)

set_up_case()
NODE, ROW_COUNT = "payments-1", 10
DATABASE = NODE + ".db"

def copy_files(names):
    shutil.rmtree(NODE, ignore_errors=True), os.mkdir(NODE)
    command = f"cd old && cp -r {names} ../{NODE}" if IS_CONTROL else f"tar -C old -cf move.tar {names} && tar -C {NODE} -xf move.tar"
    subprocess.run(command, shell=True, check=True)

def is_start_refused(expected_text):
    start_nodes([NODE], timeout=5)
    is_refused = wait_until(lambda: expected_text in read_log(NODE), 10) and not find_leader(NODE)
    if nodes[NODE].is_running():
        stop_nodes([NODE])
    return bool(is_refused)

def run_moves():
    start_cluster({"payments": {"node_count": 1}, "front": {"node_count": 1}})
    for _ in range(ROW_COUNT):
        send_to_instance(NODE, "execute", statement="INSERT INTO effects VALUES ('token', 'charge', '')")
    stop_nodes([NODE])
    os.rename(NODE, "old")
    copy_files(f"{DATABASE} {DATABASE}-wal")
    actual = {"refuses_files": is_start_refused("needs its node's log")}
    copy_files(".")
    actual["refuses_directory"] = is_start_refused("is a copy of a data directory")
    for path in pathlib.Path(NODE).glob("*.replicas/identity-*"):
        path.unlink()
    actual["row_count"] = start_nodes([NODE]) and wait_until_healthy() and len(select_rows("payments", "SELECT 1 FROM effects"))
    return {"refuses_files": True, "refuses_directory": True, "row_count": ROW_COUNT}, actual

run_case(run_moves)
