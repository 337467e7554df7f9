"""A run on payments-4 accepts a webhook and ends. The operator drains and removes that instance, without --abandon-keys.
The provider then repeats the webhook. It must get a repetition, unless the drain was refused.

CONTROL=1 omits the drain."""
import pathlib, time

from harness import IS_CONTROL, report_result, require_condition, wait_or_raise
from harness.build import get_case_path
from harness.http_client import post_json
from harness.services.scripted import (
    define_cluster, edit_directory, make_call, nodes, run_cli, set_up_case, start_defined_cluster, wait_for_final_state)

REMOVED_INSTANCE, MAX_CALL_COUNT = "payments-4", 200


def remove_payments_shards(directory):
    for entry in directory["instances"]:
        if entry["service"] == "payments":
            del entry["shards"]


def remove_entry(directory):
    directory["instances"] = [entry for entry in directory["instances"] if entry["name"] != REMOVED_INSTANCE]


def send_webhook(token):
    reply = post_json(f"{nodes['payments-1'].host.address}:7300", "/", token, 30)
    return reply.get("code") or ("repeated" if reply["value"] else "completed")


def settle_transfer(name):
    """Returns the token of a callback whose run is done."""
    call_id = make_call("booking-1", "payments.flow", {"token": name, "steps": [{"kind": "callback", "name": name}]}, omits_routing_key=True)
    path = pathlib.Path(f"token-{name}")
    token = wait_or_raise(lambda: path.exists() and path.read_text())
    require_condition(send_webhook(token) in ("completed", "repeated"), "the first webhook is accepted")
    require_condition(wait_for_final_state("booking-1", call_id)["state"] == "done", "the call is done")
    return token


set_up_case(extensions=[get_case_path("case.go")])
define_cluster({"booking": {"node_count": 1}, "payments": {"node_count": 4}})
edit_directory(remove_payments_shards)
start_defined_cluster()
tokens = (settle_transfer(f"transfer-{index}") for index in range(MAX_CALL_COUNT))
token = require_condition(next((token for token in tokens if token.startswith(REMOVED_INSTANCE)), None), f"{REMOVED_INSTANCE} runs a call")
if not IS_CONTROL and run_cli("drain", REMOVED_INSTANCE, "--wait", "30s", is_printed=True).returncode == 0:
    edit_directory(remove_entry)
    time.sleep(3)
report_result("repeated", send_webhook(token))
