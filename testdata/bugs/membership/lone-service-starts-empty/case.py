"""The only service of a deployment starts once without its volumes. The control has a second service, which knows the first."""
from harness import IS_CONTROL, require_condition
from harness.directory import require_init
from harness.services.tls_nodes import (
    LISTED_PAYMENTS, SINGLE_BOOKING, Node, all_nodes, create_nodes, init_service, kill_nodes, run_case, set_up_case, start_nodes, wait_until_stable,
    write_directory)

set_up_case()

def run_empty_disks():
    payments = create_nodes("payments", 3)
    booking = Node("booking-1") if IS_CONTROL else None
    require_init(), write_directory([LISTED_PAYMENTS] + ([SINGLE_BOOKING] if booking else []), all_nodes)
    start_nodes(all_nodes)
    require_condition(init_service("--all") == 0, "init succeeds")
    first_nonce = wait_until_stable(payments).get_value("submit_and_wait", Key="order-1")
    if booking:
        booking.get_value("submit_and_wait", Key="order-2")
    kill_nodes(payments)
    for node in payments:
        node.data_directory.rename(node.name + ".volume"), node.clear_shared_memory()
    start_nodes(payments)
    init_service("--all")  # A deploy script repeats it.
    repeated = payments[0].send_command("submit_and_wait", 15, Key="order-1")
    return repeated.get("value", first_nonce) == first_nonce, f"the resubmission waits, fails or returns {first_nonce}", repeated

run_case(run_empty_disks)
