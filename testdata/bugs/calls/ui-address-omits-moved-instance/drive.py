import json, subprocess

from browser import Browser
from cluster import IS_CONTROL, wait_until
from deployment import run_case


def list_instances(deployment, node):
    return {status["instance"] for status in json.loads(deployment.read_admin_path(node, "api/v1/fleet"))["instances"] if not status.get("error")}


def start_pages(deployment, nodes):
    """Returns the URL of 'callkernel ui --address' by node."""
    for node in nodes:
        deployment.processes[f"ui-{node}"] = subprocess.Popen(
            ["./callkernel", "--insecure", "--address", f"127.0.0.1:{deployment.admin_ports[node]}", "ui"], stdout=subprocess.PIPE, text=True)
    return {node: deployment.processes[f"ui-{node}"].stdout.readline().strip() for node in nodes}


def execute_case(deployment):
    """With CONTROL=1, 'callkernel ui' starts after the failover."""
    survivors = ["booking-2", "booking-3"]
    wait_until("each node runs one instance", lambda: all(len(list_instances(deployment, node)) == 1 for node in deployment.nodes[:3]))
    instance, = list_instances(deployment, "booking-1")
    call_id = deployment.send_to_instance(instance, "call", key="slow-1")
    urls = {} if IS_CONTROL else start_pages(deployment, survivors)
    deployment.stop_node("booking-1")
    runner = wait_until("the failover", lambda: next((node for node in survivors if instance in list_instances(deployment, node)), None))
    urls = urls or start_pages(deployment, survivors)
    with Browser() as browser:
        browser.open_page(urls[runner] + "&view=calls&state=all&method=booking.book")
        wait_until("the listing", lambda: "Results" in browser.get_text())
        wait_until("the call is listed", lambda: call_id in browser.get_text(), 6, is_required=False)
        print(f"{runner} runs {instance}, which made call {call_id}. Its page shows:", repr(text := browser.get_text("[data-key=Results]")))
    return False, "None." in text


run_case(execute_case)
