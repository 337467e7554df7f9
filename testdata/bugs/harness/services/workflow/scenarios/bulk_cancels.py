"""Reads the open calls with the callkernel command."""
import json

from harness import wait_or_raise


def list_open_calls(cluster, method="*", *arguments):
    listing = cluster.run_cli("calls", "list", "--method", method, "--limit", "100000", "--json", *arguments, is_quiet=True)
    listing.check_returncode()
    return json.loads(listing.stdout)["records"] or []


def wait_for_running_call(cluster, method):
    wait_or_raise(lambda: any(call["state"] == "running" for call in list_open_calls(cluster, method)), 30, f"a running call of {method}")


def wait_for_waiting_handler(cluster, call_id):
    def list_awaited_calls():
        trace = cluster.run_cli("calls", "show", call_id, "--json", is_quiet=True).stdout
        return trace and (json.loads(trace).get("callee") or {}).get("awaited_calls")

    wait_or_raise(list_awaited_calls, 30, f"the handler of {call_id} waits for a call")


def cancel_unless_protected(cluster, *arguments):
    """Cancels by the filter arguments. It returns False after the refusal for DisableCancel, which must change nothing, and raises any other failure."""
    open_ids = {call["call_id"] for call in list_open_calls(cluster)}
    if (result := cluster.run_cli("cancel", *arguments, "--yes")).returncode == 0:
        return True
    assert result.returncode == 1 and "handlers that have called DisableCancel" in result.stderr, result
    uncancelled_ids = {call["call_id"] for call in list_open_calls(cluster) if not call.get("cancel_requested")}
    assert uncancelled_ids == open_ids, f"a refused command has changed the open calls from {open_ids} to {uncancelled_ids}"
    return False
