"""Ports, hosts and packet loss, inside the network namespace of the case.

That namespace routes between the hosts. Packet filters apply only to forwarded packets, so the driver and the CLI reach every host."""
import functools, itertools, os, pathlib, shutil

from harness.processes import bind_directories, run_command, run_shell

ports = itertools.count(12000)  # Ephemeral ports start at 32768.
host_indexes = itertools.count(1)


def allocate_port():
    return next(ports)


def allocate_loopback_address():
    return f"127.0.0.1:{allocate_port()}"


@functools.cache
def mount_runtime_directory():
    """Gives the case its own /run, where `ip netns` keeps its names."""
    run_command("mount", "-t", "tmpfs", "tmpfs", "/run")


@functools.cache
def set_up_router():
    mount_runtime_directory()
    pathlib.Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    run_command("nft", "add table ip faults")


class Host:
    """A network namespace with one address, and by default with its own /dev/shm."""

    def __init__(self, name, has_own_shared_memory=True):
        set_up_router()
        index = next(host_indexes)
        self.namespace, self.interface, self.address, gateway = name, f"veth{index}", f"10.88.{index}.2", f"10.88.{index}.1"
        self.shm_directory = pathlib.Path("/dev/shm", name) if has_own_shared_memory else None
        if self.shm_directory:
            self.shm_directory.mkdir()
        run_shell("ip -batch -", f"netns add {name}\nlink add name {self.interface} type veth peer name eth0 netns {name}\n"
                                 f"address add {gateway}/24 dev {self.interface}\nlink set {self.interface} up\n")
        run_shell(f"nsenter --net=/run/netns/{name} ip -batch -",
                  f"link set lo up\naddress add {self.address}/24 dev eth0\nlink set eth0 up\nroute add default via {gateway}\n")

    def wrap_command(self, command):
        """Returns a command that runs command on this host."""
        if self.shm_directory:
            command = bind_directories(command, {"/dev/shm": self.shm_directory})
        return ["nsenter", f"--net=/run/netns/{self.namespace}", *command]

    def clear_shared_memory(self):
        """Empties the host's /dev/shm, as a reboot or the recreation of a pod does. That deletes its restart proofs."""
        for path in self.shm_directory.iterdir():
            shutil.rmtree(path) if path.is_dir() else os.remove(path)


def block_packets(pairs, action="drop", chain="links", replaces_rules=False):
    """Atomically applies the nftables statement action to the packets of each pair of a source and a destination Host."""
    commands = [f"add chain ip faults {chain} {{ type filter hook forward priority 0; }}", *([f"flush chain ip faults {chain}"] if replaces_rules else [])]
    commands += [f"add rule ip faults {chain} ip saddr {source.address} ip daddr {destination.address} {action}" for source, destination in pairs]
    run_shell("nft -f -", "\n".join(commands) + "\n")


def partition_hosts(first_side, second_side, action="drop", chain="links"):
    block_packets([*itertools.product(first_side, second_side), *itertools.product(second_side, first_side)], action, chain)


def restore_network(chain="links"):
    block_packets([], chain=chain, replaces_rules=True)


@functools.cache
def set_up_address_filter():
    run_command("nft", "add table ip addresses; add set ip addresses blocked { type ipv4_addr; };"
                "add chain ip addresses input { type filter hook input priority 0; };"
                "add rule ip addresses input ip daddr @blocked drop; add rule ip addresses input ip saddr @blocked drop")


def set_address_blocked(address, is_blocked):
    """Drops, or again delivers, all packets from and to a loopback address."""
    set_up_address_filter()
    element = f"element ip addresses blocked {{ {address} }}"
    run_command("nft", f"add {element}" if is_blocked else f"add {element}; delete {element}")
