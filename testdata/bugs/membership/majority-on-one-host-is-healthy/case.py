"""Two of three listed nodes have the same IP address, so that host has a majority. In the control each node has its own."""
import pathlib, time

from harness import IS_CONTROL, wait_until
from harness.cli import run_cli_with_tls
from harness.services.tls_nodes import LISTED_PAYMENTS, create_nodes, log_cli_output, run_case, set_up_case, start_nodes, wait_for_leader, write_directory

set_up_case()

def run_shared_host():
    payments = create_nodes("payments", 3)
    write_directory([LISTED_PAYMENTS], payments)
    if not IS_CONTROL:
        host, guest = payments[:2]
        guest.namespace, guest.shm_directory = host.namespace, host.shm_directory
        path = pathlib.Path("directory.json")
        path.write_text(path.read_text().replace(guest.address + ":7", host.address + ":8"))
    start_nodes(payments)
    wait_for_leader(payments, 3)
    time.sleep(5)
    wait_until(lambda: run_cli_with_tls("status").returncode == 0, 10)
    log_cli_output("status")
    result = run_cli_with_tls("status")
    is_reported = result.returncode != 0 or "host" in result.stdout
    return is_reported != IS_CONTROL, "`callkernel status` reports a host if, and only if, it has a majority", f"is_reported={is_reported}"

run_case(run_shared_host)
