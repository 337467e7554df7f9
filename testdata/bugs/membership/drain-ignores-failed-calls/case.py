"""Kernel.Drain is called on an instance that has a failed call which can be re-driven. CONTROL=1 makes a successful call instead."""
from harness import IS_CONTROL, log_event, require_condition
from harness.services.tls_nodes import Node, all_nodes, log_cli_output, run_case, set_up_case, start_nodes, write_directory

set_up_case()

def run_drain():
    booking, _ = Node("booking-1"), Node("payments-1")
    write_directory([], all_nodes)
    start_nodes(all_nodes)
    method = "" if IS_CONTROL else "decline"
    log_event(f"result of the call: {booking.send_command('wait_for_call', 20, Method=method, CallID=booking.get_value('call', Method=method, Key='order-1'))}")
    call_ids = booking.get_value("list_redrivable_calls")
    require_condition(len(call_ids) == (0 if IS_CONTROL else 1), "exactly the failed call can be re-driven")
    response = booking.send_command("drain", 10)
    cli_exit_status = log_cli_output("drain", "booking-1", "--wait", "3s")
    return ("failed call" in response.get("error", "") if call_ids else "value" in response,
            "Kernel.Drain names the failed call while that can be re-driven, as `callkernel drain` does",
            f"Kernel.Drain={response.get('error', 'nil')}; re-drivable calls={call_ids}; exit status of `callkernel drain`={cli_exit_status}")

run_case(run_drain)
