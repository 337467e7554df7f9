"""A WaitAt at booking-3 waits for a charge of the instance booking-1, whose node is killed. The directory of the other nodes omits
booking-1 for 3 s, and the node then restarts. The control keeps the directory."""
import concurrent.futures, time
from cluster import IS_CONTROL, ReplyError, wait_until
from listed_cluster import run_case

SHARDS = {"booking-1": "0-1021", "booking-2": "1022", "booking-3": "1023", "payments-1": ""}
SHARDS_WITHOUT_FIRST = {"booking-2": "0-1022", "booking-3": "1023", "payments-1": ""}
# These codes tell the client to submit the request again.
INDEFINITE_CODES = ("commit_unknown",)


def execute_case(cluster):
    def submit_charge():
        try:
            return cluster.send_request("booking-3", "charge", booking="b1")
        except ReplyError as error:
            return "charge" if error.code in INDEFINITE_CODES else f"{error.code}: {error}"

    with concurrent.futures.ThreadPoolExecutor() as executor:
        response = executor.submit(submit_charge)
        wait_until("the charge runs", lambda: "running" in cluster.run_command("calls", "list", "--instance", "booking-1", is_quiet=True).stdout)
        cluster.stop_node("booking-1")
        if not IS_CONTROL:
            cluster.distribute_directory(SHARDS_WITHOUT_FIRST, ["booking-2", "booking-3"])
            time.sleep(3)
            cluster.distribute_directory(SHARDS, ["booking-2", "booking-3"])
        cluster.start_node("booking-1")
        cluster.set_flag("card-authorized")
        effects = wait_until("the charge commits", lambda: cluster.list_effects("payments", "b1"))
        return {"response": "charge", "effects": ["charge"]}, {"response": response.result(), "effects": effects}


run_case(execute_case, SHARDS)
