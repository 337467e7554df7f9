"""Stops the former owner of moved shards, starts Submits that wait for it, and then uses a shard that never moved."""
import json, time
from cluster import IS_CONTROL, wait_until
from listed_cluster import ListedCluster, run_case

OLD_SHARDS = {"booking-1": "0-511", "booking-2": "512-1022", "booking-3": "1023"}
NEW_SHARDS = {**OLD_SHARDS, "booking-1": "0-255", "booking-2": "256-1022"}


class SingleCopyCluster(ListedCluster):
    def distribute_directory(self, shards, nodes):
        super().distribute_directory(shards, [])
        directory = {**json.load(open("directory.yaml")), "services": [{"name": "booking", "replicas": 1}]}
        for name in ["directory", *nodes]:
            with open(f"{name}.yaml", "w") as file:
                json.dump(directory, file)
            if name in self.processes:
                self.send_request(name, "reload")


def execute_case(cluster):
    get_key = lambda prefix, first, last: cluster.send_request("booking-3", "keys", prefix=prefix, count=1, first=first, last=last)[0]
    cluster.send_request("booking-3", "cancel", id=cluster.send_request("booking-3", "submit", booking=get_key("moved", 256, 511)))
    call_id = cluster.send_request("booking-3", "submit", booking=get_key("unmoved", 512, 1022))
    cluster.distribute_directory(NEW_SHARDS, ["booking-1"])
    wait_until("the release", lambda: cluster.run_command("status", "--instance", "booking-1", is_quiet=True).returncode == 0)
    cluster.distribute_directory(NEW_SHARDS, cluster.nodes)
    cluster.wait_until_ready()
    cluster.stop_node("booking-1")
    cluster.send_request("booking-3", "start-submits", prefix="waiting", count=1000 if IS_CONTROL else 2500, first=256, last=511)
    time.sleep(3)
    requests = {"status": {"id": call_id}, "cancel": {"id": call_id}, "submit": {"booking": get_key("new", 512, 1022)}}
    actual = {path: cluster.try_request("booking-3", path, http_timeout=8, **parameters) is not None for path, parameters in requests.items()}
    print("state at booking-2:", cluster.send_request("booking-2", "status", id=call_id)["state"])
    return dict.fromkeys(requests, True), actual


run_case(execute_case, OLD_SHARDS, SingleCopyCluster)
