"""Submits valid orders over HTTP in the middle of a rolling deploy that renames a field of the response."""
import time

from harness import IS_CONTROL, report_result, wait_or_raise
from harness.services.gateway import Cluster, set_up_case

set_up_case()

with Cluster(instance_count=3) as cluster:
    cluster.start_nodes()
    cluster.deploy_release(1 if IS_CONTROL else 2, ["node-3"])
    wait_or_raise(lambda: cluster.count_kernels("node-3"), 60)
    time.sleep(1)
    refused_orders = {}
    for index in range(30):
        order_id = f"order-{index}"
        status_code, body = cluster.send_request("node-1", "POST", "/calls/booking.charge?wait=10s", {"id": order_id}, key=order_id)
        if 400 <= status_code < 500 and status_code != 429:
            refused_orders[order_id] = (status_code, body)
    charged_orders = [order_id for order_id in refused_orders if cluster.count_effects(order_id)]
    if charged_orders:
        print(f"answer for {charged_orders[0]}: {refused_orders[charged_orders[0]]}")
template = "{} of 30 orders were refused as invalid requests, but charged"
report_result(template.format(0), template.format(len(charged_orders)))
