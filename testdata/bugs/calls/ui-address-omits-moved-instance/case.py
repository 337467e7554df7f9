import json

from harness import IS_CONTROL, wait_or_raise, wait_until
from harness.browser import Browser
from harness.cli import start_callkernel
from harness.services.open_modes import run_case, set_up_case

set_up_case()


def list_instances(deployment, node):
    return {status["instance"] for status in json.loads(deployment.read_admin_path(node, "api/v1/fleet"))["instances"] if not status.get("error")}


def start_pages(deployment, nodes):
    """Returns the URL of 'callkernel ui --address' by node."""
    for node in nodes:
        deployment.processes[f"ui-{node}"] = start_callkernel(["--insecure", "--address", deployment.admin_addresses[node], "ui"])
    return {node: deployment.processes[f"ui-{node}"].stdout.readline().strip() for node in nodes}


def execute_case(deployment):
    """With CONTROL=1, 'callkernel ui' starts after the failover."""
    survivors = ["booking-2", "booking-3"]
    wait_or_raise(lambda: all(len(list_instances(deployment, node)) == 1 for node in deployment.nodes[:3]), 30, "each node runs one instance")
    instance, = list_instances(deployment, "booking-1")
    call_id = deployment.send_to_instance(instance, "call", key="slow-1")
    urls = {} if IS_CONTROL else start_pages(deployment, survivors)
    deployment.kill_node("booking-1")
    runner = wait_or_raise(lambda: next((node for node in survivors if instance in list_instances(deployment, node)), None), 30, "the failover")
    urls = urls or start_pages(deployment, survivors)
    with Browser() as browser:
        browser.open_page(urls[runner] + "&view=calls&state=all&method=booking.book")
        wait_or_raise(lambda: "Results" in browser.get_text(), 30, "the listing")
        wait_until(lambda: call_id in browser.get_text(), 6)
        print(f"{runner} runs {instance}, which made call {call_id}. Its page shows:", repr(text := browser.get_text("[data-key=Results]")))
    return False, "None." in text


run_case(execute_case)
