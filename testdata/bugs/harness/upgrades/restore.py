"""The documented backup, restore and recovery of the instance booking.0."""
from cluster import *

def start_services(flags=()):
    start_cluster({"front": {"node_count": 1}, "booking": {"node_count": 3, "instances": 1}, "payments": {"node_count": 1}}, flags=flags)

def take_backup():
    leader = require_value(wait_until(lambda: find_leader("booking.0"), 10), "a node runs booking.0")
    execute_cli("backup", "--database", leader.get_database_path("booking.0"), "backup.db").check_returncode()

def restore_booking():
    """Destroys every disk of booking, and returns the exit code and the report of the recovery."""
    destroy_nodes(list_nodes("booking"))
    restore_backup("backup.db", "booking-1", "booking.0")
    require_value(start_nodes(list_nodes("booking")), "the nodes start")
    exit_code, report = recover_instance("booking.0")
    print_progress("exit code of recover:", exit_code, summarize_report(report))
    require_value(wait_until(lambda: find_leader("booking.0"), 30), "booking.0 runs again")
    return exit_code, report

def count_charges():
    return count_effects("payments")["charge:deposit"]

def resolve_as_pending(caller, call_id):
    """Returns False if the CLI refuses."""
    require_value(wait_until(lambda: get_status(caller, call_id)["state"] == "in_doubt", 10), "the call is in doubt")
    require_value(wait_until(lambda: execute_cli("resolve", call_id, "--state", "pending", is_printed=True).returncode != 3, 10), "resolve reaches the caller")
    return get_status(caller, call_id)["state"] != "in_doubt"

def wait_for_second_charge():
    """Returns the number of charges once a second one has committed or is in doubt, or after 10 s."""
    wait_until(lambda: count_charges() > 1 or execute_cli("calls", "list", "--state", "in_doubt", "--method", "payments.charge", "--ids").stdout.strip(), 10)
    return count_charges()
