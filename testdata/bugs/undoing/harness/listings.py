"""Reads the open calls with the callkernel command."""
import json
from cluster import wait_until


def list_open_calls(cluster, method="*", *arguments):
    listing = cluster.run_command("calls", "list", "--method", method, "--limit", "100000", "--json", *arguments, is_quiet=True)
    listing.check_returncode()
    return json.loads(listing.stdout)["records"] or []


def wait_for_running_call(cluster, method):
    wait_until(f"a running call of {method}", lambda: any(call["state"] == "running" for call in list_open_calls(cluster, method)))


def wait_for_waiting_handler(cluster, call_id):
    def list_awaited_calls():
        trace = cluster.run_command("calls", "show", call_id, "--json", is_quiet=True).stdout
        return trace and (json.loads(trace).get("callee") or {}).get("awaited_calls")

    wait_until(f"the handler of {call_id} waits for a call", list_awaited_calls)
