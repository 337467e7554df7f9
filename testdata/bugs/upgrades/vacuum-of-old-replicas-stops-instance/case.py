"""All nodes crash, another program runs VACUUM on each node's file, and all nodes start. No file then continues its log, like one that 0579392
has closed. The instance must ask for `callkernel force`, and then have its row. The control omits the VACUUM."""
import contextlib, sqlite3

from harness import IS_CONTROL
from harness.services.tls_nodes import (
    LISTED_PAYMENTS, check_wait_until, create_nodes, force_instance_if_waiting, kill_nodes, run_case, set_up_case, start_nodes, wait_until_stable,
    write_directory)

set_up_case()

def run_vacuum():
    nodes = create_nodes("payments", 3)
    write_directory([LISTED_PAYMENTS], nodes)
    start_nodes(nodes)
    wait_until_stable(nodes).get_value("update", Key="before")
    kill_nodes(nodes)
    for node in [] if IS_CONTROL else nodes:
        with contextlib.closing(sqlite3.connect(next(node.data_directory.rglob("payments.0.db")))) as connection:
            connection.executescript("VACUUM")
    start_nodes(nodes)
    return check_wait_until(nodes, force_instance_if_waiting, "as VACUUM does", ["before"], 15)

run_case(run_vacuum)
