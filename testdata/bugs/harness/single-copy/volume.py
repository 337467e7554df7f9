"""An ext4 volume on a loop device, whose unsynced writes can be discarded."""
import fcntl, os, struct, subprocess
from cluster import wait_until

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH, LOOP_MAJOR = 0x8004587D, 2, 7


def mount_volume(cluster, name):
    subprocess.run(["mount", "-o", "loop", f"{name}.img", cluster.get_data_directory(name)], check=True)


def create_volume(cluster, name):
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", f"{name}.img", "64M"], check=True, capture_output=True)
    mount_volume(cluster, name)


def cut_power(cluster, name):
    """Kills the process, and discards its unsynced writes and its restart proof."""
    volume = cluster.get_data_directory(name)
    descriptor = os.open(volume, os.O_RDONLY)
    if not os.path.ismount(volume) or os.major(os.fstat(descriptor).st_dev) != LOOP_MAJOR:
        raise RuntimeError(f"{volume} is not on its own loop device")
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(descriptor)
    cluster.kill_process(name)
    if not wait_until(lambda: subprocess.run(["umount", volume], stderr=subprocess.DEVNULL).returncode == 0, 20):
        raise RuntimeError(f"{volume} is busy")
    mount_volume(cluster, name)
    for proof_name in os.listdir("/dev/shm"):
        with open(f"/dev/shm/{proof_name}", "rb") as proof:
            if volume.encode() in proof.read():
                os.remove(proof.name)
