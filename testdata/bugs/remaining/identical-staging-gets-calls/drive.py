"""Every address in a new caller's DNS answer belongs to staging, which has the same directory file. Both deployments are nodes of
this test, with one certificate authority. The control gives the caller the addresses of production."""
from cluster import *

def make_call(caller, key):
    return caller.send_command("submit_and_wait", 30, Key=key)

def run_stale_records():
    production, staging = create_nodes("payments-production", 3), create_nodes("payments-staging", 3)
    caller = Node("booking-1")
    write_directory([DNS_PAYMENTS], [])
    dns_records.update({("payments", node.address): nodes for nodes in (production, staging) for node in nodes})
    start_nodes(production + staging)
    for dns_records["payments"] in (staging, production):
        require_condition(init_payments() == 0, "the deployment forms")
    wait_until_stable(production), wait_for_leader(staging, 3)
    write_directory([DNS_PAYMENTS], [caller])
    for node in production + staging:
        node.get_value("reload_directory")

    dns_records["payments", caller.address] = production if IS_CONTROL else staging
    caller.start_process()
    response = make_call(caller, "order-1")
    staging_keys, production_keys = (wait_for_leader(nodes).list_keys() for nodes in (staging, production))
    return not staging_keys, "no row in staging", f"order-1={response}; rows in staging={staging_keys}; rows in production={production_keys}"

run_case(run_stale_records)
