"""A new caller's DNS answer has two addresses of the staging deployment and one of production. Both deployments are nodes of this test,
with one certificate authority. CONTROL=1 gives it one address of staging and two of production."""
import pathlib, shutil, time

from harness import IS_CONTROL, log_event, require_condition
from harness.directory import require_init
from harness.services.tls_nodes import (
    DNS_PAYMENTS, SINGLE_BOOKING, Node, create_nodes, dns_records, init_payments, init_service, kill_nodes, log_cli_output, run_case, set_up_case,
    start_nodes, wait_for_leader, wait_until_stable, write_directory)

set_up_case()

def make_call(caller, key):
    return caller.send_command("wait_for_call", 15, CallID=caller.get_value("call", Key=key))

def run_stale_records():
    production, staging = create_nodes("payments-production", 3), create_nodes("payments-staging", 3)
    existing_caller, new_caller = Node("audit-1"), Node("booking-1")
    staging_services = [{**DNS_PAYMENTS, "dns": "staging.test.:7000"}]
    services = [DNS_PAYMENTS, {"name": "audit", "replicas": 1}]
    require_init(), write_directory(services, [existing_caller]), write_directory(staging_services, [], "staging-directory.json")
    dns_records.update(payments=production, staging=staging)
    start_nodes([*production, existing_caller]), start_nodes(staging, "-directory", "staging-directory.json")
    require_condition(init_service("--all") == 0 and init_payments("staging-directory.json") == 0, "both deployments form")
    wait_until_stable(production), wait_until_stable(staging)
    write_directory([*services, SINGLE_BOOKING], [existing_caller, new_caller])
    write_directory(staging_services, [Node("booking-staging")], "staging-directory.json")
    path = pathlib.Path("staging-directory.json")  # Staging lists its own booking-1, at another address. That has never started.
    path.write_text(path.read_text().replace("booking-staging", "booking-1"))
    for node in [*production, *staging, existing_caller]:
        node.get_value("reload_directory")
    require_condition("value" in make_call(existing_caller, "before"), "production runs calls")

    stale_count = 1 if IS_CONTROL else 2
    dns_records["payments", new_caller.address] = staging[:stale_count] + production[stale_count:]
    new_caller.start_process()
    require_condition(init_service("booking") == 0, "the caller is created")
    shutil.copy("directory.json.booking.lock", "staging-directory.json.booking.lock")  # Staging would accept the caller.
    log_event(f"order-1: {make_call(new_caller, 'order-1')}")
    del dns_records["payments", new_caller.address]
    time.sleep(15)
    log_event(f"order-2, 15 s after the DNS answer was corrected: {make_call(new_caller, 'order-2')}")
    staging_keys = wait_for_leader(staging).list_keys()
    kill_nodes([*staging, new_caller])
    response = make_call(existing_caller, "after")
    log_cli_output("status", "--service", "payments")
    return (not staging_keys and "value" in response, "no row in staging; production still runs the calls of audit-1",
            f"rows in staging={staging_keys}; call of audit-1 after staging and booking-1 have stopped={response}")

run_case(run_stale_records)
