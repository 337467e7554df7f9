"""Writes directory files and their locks."""
import json, os, pathlib


def write_json(path, content):
    """Replaces the file atomically, since a node can reload it at any time. JSON is also valid YAML."""
    pathlib.Path(f"{path}.new").write_text(json.dumps(content))
    os.rename(f"{path}.new", path)


def get_service_name(node):
    return node.split("-")[0]


def build_entry(node, address, admin_address=None, **fields):
    """Returns the directory's entry for node, whose name is SERVICE-SUFFIX. It omits the fields that are empty."""
    entry = {"name": node, "service": get_service_name(node), "address": address, "admin_address": admin_address, **fields}
    return {name: value for name, value in entry.items() if value}


def build_host_entry(node, host_address, **fields):
    return build_entry(node, f"{host_address}:7000", f"{host_address}:7100", **fields)


def require_init():
    """Makes the nodes that start from now on wait for `callkernel init`. They set Development otherwise."""
    os.environ["REQUIRE_INIT"] = "1"


def is_init_required():
    return bool(os.environ.get("REQUIRE_INIT"))


def write_lock(service, node, instance_count):
    """Writes what `callkernel init` would for a service that an earlier release has created on node, for programs without the admin API."""
    membership = json.loads(pathlib.Path(f"data/{node}/{node}.db.replicas/membership").read_text())
    write_json(f"directory.yaml.{service}.lock", {"version": 1, "service": service, "id": f"{membership['content']['record']['deployment']:016x}",
                                                 "instance_count": instance_count, "schedule_owner": f"{service}.0"})
