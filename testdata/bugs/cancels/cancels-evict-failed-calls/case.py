"""Repeats the cancel of one failed call of 3 MB, and then re-drives 20 other failed calls."""
import time

from harness import IS_CONTROL, report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    cluster.start_nodes()
    leader = cluster.wait_for_leader(30)
    make_failed_call = lambda byte_count: cluster.run_operation(leader, "make_failed_call", byte_count=byte_count)["value"]
    small_call_ids, large_call_id = [make_failed_call(100) for _ in range(20)], make_failed_call(3_000_000)
    for _ in range(1 if IS_CONTROL else 100):
        assert "value" in cluster.run_operation(leader, "cancel_call", id=large_call_id)
    for _ in range(100):  # Further commits end segments, so that GC passes Retention.
        make_failed_call(100)
        time.sleep(0.1)
    answers = [cluster.run_operation(leader, "redrive_call", id=call_id) for call_id in small_call_ids]
    assert all("value" in answer or answer["code"] == "expired" for answer in answers), answers
print("first re-drive:", answers[0])
template = "{} of 20 failed calls were re-driven"
report_result(template.format(20), template.format(sum("value" in answer for answer in answers)))
