"""A body has null for a field of type *[2]float64, as encoding/json writes for a nil pointer. The control has two elements."""
from http_cluster import Cluster
from verdict import IS_CONTROL, report_result

with Cluster(["./http_service"]) as cluster:
    body = '{"position":[1,2]}' if IS_CONTROL else '{"position":null}'
    status_code, response = cluster.post_request(cluster.wait_for_leader(), "/calls/shop.book?wait=20s", "order-1", body)
print(response)
report_result(200, status_code)
