"""Lets an Update and a call race for each of 10 slots, and counts the calls that failed because of a row that was never committed."""
from harness import report_result
from harness.services.gateway import Cluster, set_up_case

set_up_case()

with Cluster() as cluster:
    cluster.start_nodes()
    leader = cluster.wait_for_leader(30)
    false_conflict_count = 0
    for slot in [f"slot-{index}" for index in range(10)]:
        outcome = cluster.run_operation(leader, "race_for_slot", slot=slot)["value"]
        row_count = cluster.count_effects(slot)
        print(f"{slot}: {outcome}, {row_count} rows")
        false_conflict_count += outcome["call_code"] == "slot_taken" and row_count == 0
template = "{} of 10 calls failed with slot_taken for a slot that has never had a committed row"
report_result(template.format(0), template.format(false_conflict_count))
