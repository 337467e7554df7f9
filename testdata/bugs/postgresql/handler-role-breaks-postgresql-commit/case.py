"""A handler selects a restricted role for its transaction, as row-level security requires, and returns without an error. It must commit."""
from harness import IS_CONTROL, report_result
from harness.processes import read_log
from harness.services.postgresql import BOOKING_NODES, Cluster, Server, set_up_case

set_up_case()
server = Server().create_database()
server.run_sql("CREATE ROLE customer; CREATE TABLE notes (body text); GRANT INSERT ON notes TO customer")
with Cluster(server.get_url()) as cluster:
    cluster.start_services()
    call_id = cluster.commit_call("NONE" if IS_CONTROL else "customer", "add_note")  # Trigger: the request is the role.
    cluster.wait_for_call(call_id, 15, "add_note")
    report_result({"state": "done", "row_count": 1, "success_count": 1}, {
        "state": server.get_call_state(call_id), "row_count": int(server.run_sql("SELECT count(*) FROM notes")),
        "success_count": sum(read_log(node).count("the handler has succeeded") for node in BOOKING_NODES)})
