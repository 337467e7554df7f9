"""Every address in a new caller's DNS answer belongs to staging, whose directory has the same content. Both deployments are nodes of
this test, with one certificate authority. The control gives the caller the addresses of production."""
import shutil

from harness import IS_CONTROL, require_condition
from harness.directory import require_init
from harness.services.tls_nodes import (
    DNS_PAYMENTS, SINGLE_BOOKING, Node, create_nodes, dns_records, init_payments, init_service, run_case, set_up_case, start_nodes, wait_for_leader,
    wait_until_stable, write_directory)

set_up_case()

def make_call(caller, key):
    return caller.send_command("submit_and_wait", 30, Key=key)

def run_stale_records():
    production, staging = create_nodes("payments-production", 3), create_nodes("payments-staging", 3)
    caller = Node("booking-1")
    require_init()
    for path in ("directory.json", "staging-directory.json"):
        write_directory([DNS_PAYMENTS, SINGLE_BOOKING], [caller], path)
    dns_records.update({("payments", node.address): nodes for nodes in (production, staging) for node in nodes})
    start_nodes(production), start_nodes(staging, "-directory", "staging-directory.json")
    for dns_records["payments"], path in ((staging, "staging-directory.json"), (production, "directory.json")):
        require_condition(init_payments(path) == 0, "the deployment forms")
    wait_until_stable(production), wait_for_leader(staging, 3)

    dns_records["payments", caller.address] = production if IS_CONTROL else staging
    caller.start_process()
    require_condition(init_service("booking") == 0, "the caller is created")
    shutil.copy("directory.json.booking.lock", "staging-directory.json.booking.lock")  # Staging would accept the caller.
    response = make_call(caller, "order-1")
    staging_keys, production_keys = (wait_for_leader(nodes).list_keys() for nodes in (staging, production))
    dns_records["payments", caller.address] = production
    require_condition(staging_keys or "value" in make_call(caller, "order-1"), "the call ends in production once DNS is corrected")
    return not staging_keys, "no row in staging", f"order-1={response}; rows in staging={staging_keys}; rows in production={production_keys}"

run_case(run_stale_records)
