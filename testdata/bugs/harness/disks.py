"""Volumes on loop devices, and their faults. The end of the case's mount namespace releases them."""
import contextlib, fcntl, os, pathlib, struct, subprocess

from harness.polling import wait_or_raise
from harness.processes import run_command
from harness.verdict import require_condition

BLOCK_BYTES = 4096
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH, LOOP_MAJOR = 0x8004587D, 2, 7
LOOP_SET_STATUS64, LOOP_GET_STATUS64, LOOP_INFO_BYTES, SIZE_LIMIT_OFFSET = 0x4C04, 0x4C05, 232, 32


def flip_bit(path, offset):
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def mount_tmpfs(directory, size_mib):
    run_command("mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "tmpfs", directory)


def resize_tmpfs(directory, size_mib):
    run_command("mount", "-o", f"remount,size={size_mib}m", directory)


class Volume:
    """A new ext4 file system in the file NAME.img, mounted on directory."""

    def __init__(self, name, directory, size_mib, mkfs_arguments=(), mount_options="loop"):
        self.image_path, self.directory, self.size_bytes, self.mount_options = f"{name}.img", directory, size_mib << 20, mount_options
        with open(self.image_path, "wb") as image:
            image.truncate(self.size_bytes)
        run_command("mkfs.ext4", "-q", "-b", str(BLOCK_BYTES), *mkfs_arguments, self.image_path)
        os.makedirs(directory, exist_ok=True)
        self.mount()

    def mount(self):
        run_command("mount", "-o", self.mount_options, self.image_path, self.directory)

    def unmount(self):
        wait_or_raise(lambda: subprocess.run(["umount", self.directory], stderr=subprocess.DEVNULL).returncode == 0, 20, f"{self.directory} is unmounted")

    def require_mounted(self):
        """Keeps a fault from reaching the file system of the machine."""
        is_mounted = os.path.ismount(self.directory) and os.major(os.stat(self.directory).st_dev) == LOOP_MAJOR
        require_condition(is_mounted, f"{self.directory} is on its own loop device")

    def fill(self, free_bytes=0):
        self.require_mounted()
        with open(f"{self.directory}/filler", "ab") as file, contextlib.suppress(OSError):  # ENOSPC leaves the volume full.
            status = os.fstatvfs(file.fileno())
            os.posix_fallocate(file.fileno(), file.tell(), max(1, status.f_bavail * status.f_frsize - free_bytes))

    def remove_filler(self):
        os.remove(f"{self.directory}/filler")
        run_command("sync", self.directory)

    @contextlib.contextmanager
    def freeze(self):
        self.require_mounted()
        run_command("fsfreeze", "--freeze", self.directory)
        try:
            yield
        finally:
            run_command("fsfreeze", "--unfreeze", self.directory)

    def cut_power(self, kill_process):
        """Discards the unsynced writes and the restart proofs of the volume, and mounts it again. kill_process ends the process that uses it."""
        self.require_mounted()
        descriptor = os.open(self.directory, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(descriptor)
        kill_process()
        self.unmount()
        self.mount()
        for path in pathlib.Path("/dev/shm").iterdir():
            if os.path.abspath(self.directory).encode() in path.read_bytes():
                path.unlink()

    def limit_device_size(self, byte_count):
        """Makes each request beyond byte_count fail with EIO. 0 removes the limit."""
        self.require_mounted()
        with open(run_command("findmnt", "--noheadings", "--output", "SOURCE", self.directory), "rb") as device:
            status = bytearray(LOOP_INFO_BYTES)
            fcntl.ioctl(device, LOOP_GET_STATUS64, status)
            struct.pack_into("Q", status, SIZE_LIMIT_OFFSET, byte_count)
            fcntl.ioctl(device, LOOP_SET_STATUS64, status)

    def damage_block(self, path, block_index, is_unreadable):
        """Maps a block of the closed file path to the volume's last block. That reads as zeros, or returns EIO if is_unreadable."""
        last_block = self.size_bytes // BLOCK_BYTES - 1
        request = f"bmap {os.path.relpath(path, self.directory)} {block_index} {last_block}"
        self.unmount()
        run_command("debugfs", "-w", "-R", request, self.image_path, stderr=subprocess.DEVNULL)
        subprocess.run(["e2fsck", "-fy", self.image_path], capture_output=True)  # It corrects the block bitmap.
        self.mount()
        if is_unreadable:
            self.limit_device_size(last_block * BLOCK_BYTES)
