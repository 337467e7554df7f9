"""The documented backup, restore and recovery of the instance booking.0."""
from harness import log_event, require_condition, wait_until
from harness.services.scripted import (
    count_effects, destroy_nodes, find_leader, get_status, list_nodes, recover_instance, restore_backup, run_cli, start_cluster, start_nodes,
    summarize_report)

def start_services(flags=()):
    start_cluster({"front": {"node_count": 1}, "booking": {"node_count": 3, "instances": 1}, "payments": {"node_count": 1}}, flags=flags)

def take_backup():
    leader = require_condition(wait_until(lambda: find_leader("booking.0"), 10), "a node runs booking.0")
    run_cli("backup", "--database", leader.get_database_path("booking.0"), "backup.db").check_returncode()

def restore_booking():
    """Destroys every disk of booking, and returns the exit code and the report of the recovery."""
    destroy_nodes(list_nodes("booking"))
    restore_backup("backup.db", "booking-1", "booking.0")
    require_condition(start_nodes(list_nodes("booking")), "the nodes start")
    exit_code, report = recover_instance("booking.0")
    log_event("exit code of recover:", exit_code, summarize_report(report))
    require_condition(wait_until(lambda: find_leader("booking.0"), 30), "booking.0 runs again")
    return exit_code, report

def count_charges():
    return count_effects("payments")["charge:deposit"]

def resolve_as_pending(caller, call_id):
    """Returns False if the CLI refuses."""
    require_condition(wait_until(lambda: get_status(caller, call_id)["state"] == "in_doubt", 10), "the call is in doubt")
    require_condition(wait_until(lambda: run_cli("resolve", call_id, "--state", "pending", is_printed=True).returncode != 3, 10), "resolve reaches the caller")
    return get_status(caller, call_id)["state"] != "in_doubt"

def wait_for_second_charge():
    """Returns the number of charges once a second one has committed or is in doubt, or after 10 s."""
    wait_until(lambda: count_charges() > 1 or run_cli("calls", "list", "--state", "in_doubt", "--method", "payments.charge", "--ids").stdout.strip(), 10)
    return count_charges()
