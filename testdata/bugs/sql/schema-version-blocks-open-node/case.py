from harness import IS_CONTROL, wait_until
from harness.services.open_modes import run_case, set_up_case

set_up_case()


def execute_case(deployment):
    """booking-3 still uses Open, and is down while the two others restart. With CONTROL=1, they set no SchemaVersion."""
    arguments = ["-node", "-schema-version", "0" if IS_CONTROL else "7"]
    for node in ("booking-1", "booking-2"):
        deployment.stop_node(node)
        deployment.start_node(node, *arguments)
        deployment.wait_until_ready()
    deployment.kill_node("booking-3")
    for node in ("booking-1", "booking-2"):
        deployment.kill_node(node)
        deployment.start_node(node, *arguments)
    call_instance = lambda: deployment.try_instance("booking-3", "call", key="b1")
    print("call while booking-3 is down:", wait_until(call_instance, 15))
    deployment.start_node("booking-3")
    process = deployment.processes["booking-3"]
    wait_until(lambda: process.poll() or deployment.is_ready("booking-3"), 15)
    print(open("booking-3.log").readlines()[-1], deployment.get_status_text())
    return "ready", "ready" if deployment.is_ready("booking-3") else f"not ready, exit code {process.poll()}"


run_case(execute_case, has_listed_instances=True)
