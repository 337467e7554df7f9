"""Clients create shipments with the Update of docs/sql-libraries.md, and through a handler. A trigger rejects other Updates with RAISE(ROLLBACK).
Each pallet must belong to the shipment with which it was created. CONTROL=1 uses RAISE(ABORT).
OUTER_MODEL=1 builds the shipment outside the transaction function, which that page warns of, and loses pallets."""
import itertools, threading, time

from harness import IS_CONTROL, report_result, wait_or_raise
from harness.services.gateway import Cluster, set_up_case

set_up_case()
DURATION_SECONDS = 20
counter, is_stopped, confirmed_ids = itertools.count(), threading.Event(), set()


def create_shipment(shipment_id):
    return "error" not in cluster.run_operation(leader, "create", id=shipment_id)


def book_shipment(shipment_id):
    return cluster.send_request(leader, "POST", "/calls/booking.book?wait=10s", shipment_id, shipment_id)[1].get("state") == "done"


def send_rejected_update(_):
    cluster.run_operation(leader, "reject")


def count_rows(_):
    cluster.run_operation(leader, "count_rows")


def run_client(send_request):
    while not is_stopped.is_set():
        if send_request(shipment_id := f"s{next(counter)}"):
            confirmed_ids.add(shipment_id)


with Cluster() as cluster:
    cluster.start_nodes([2 if IS_CONTROL else 1] * 3)
    leader = cluster.wait_for_leader(30)
    clients = [threading.Thread(target=run_client, args=[send_request], daemon=True)
               for send_request in [create_shipment] * 16 + [book_shipment] * 16 + [send_rejected_update] * 8 + [count_rows] * 4]
    for client in clients:
        client.start()
    deadline = time.monotonic() + DURATION_SECONDS
    wait_or_raise(lambda: time.monotonic() > deadline or cluster.run_operation(leader, "list_wrong_pallets")["value"], 2 * DURATION_SECONDS)
    is_stopped.set()
    for client in clients:
        client.join()
    print(f"confirmed shipments: {len(confirmed_ids)}")
    if not confirmed_ids:
        raise RuntimeError("no shipment was confirmed")
    report_result([], [pallet for pallet in cluster.run_operation(leader, "list_wrong_pallets")["value"] if pallet["Label"] in confirmed_ids])
