"""A program uses View and Update between Open and Start, on an empty volume, while the peer that knows the real database is down.
In the control it calls Start first."""
import os, shutil, subprocess

from harness import IS_CONTROL, report_result
from harness.build import build_program, get_case_path
from harness.services.event_log import Cluster, set_up_case

set_up_case()
build_program([get_case_path("case.go")], "bin/program")

with Cluster(["booking-1", "payments-1"]) as cluster:
    cluster.start_nodes()
    cluster.wait_for_state("booking-1", cluster.run_request("booking-1", "call", method="charge", name="order-1"))
    cluster.stop_node("booking-1"), cluster.stop_node("payments-1")
    data_directory = cluster.get_data_directory("payments-1")
    os.rename(data_directory, "volume"), os.mkdir(data_directory)
    output = subprocess.run(["bin/program", "-path", cluster.get_database_path("payments-1"), f"-start-first={IS_CONTROL}"],
                            stdout=subprocess.PIPE, text=True, timeout=40, check=True).stdout.splitlines()
    shutil.rmtree(data_directory), os.rename("volume", data_directory)
    cluster.start_nodes()
    print(f"on the real volume: {cluster.count_events('payments-1', 'charge')} charges, {cluster.count_events('payments-1', 'import')} imports")
report_result("results on the empty volume: []", f"results on the empty volume: {output}")
