"""File systems of their own for nodes, on loop devices, which can lose what was not synced."""
import fcntl, os, struct, subprocess, sys

from aimed import until

LOOP, SHUTDOWN, NO_LOG_FLUSH = 7, 0x8004587D, 2


def isolate_mounts():
    """Starts this script again in a mount namespace of its own, with which its disks end."""
    if "OUTSIDE_CHECK_MOUNTS" not in os.environ:
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], os.environ | {"OUTSIDE_CHECK_MOUNTS": "1"})


def mount(folder):
    subprocess.run(["mount", "--mkdir", "-o", "loop", f"{folder}.img", folder], check=True)


def create(folder):
    subprocess.run(["mkfs.ext4", "-q", f"{folder}.img", "3G"], check=True, stdout=subprocess.DEVNULL)
    mount(folder)


def cut_power(folder):
    disk = os.open(folder, os.O_RDONLY)
    assert os.major(os.fstat(disk).st_dev) == LOOP, "not one of the script's disks"
    fcntl.ioctl(disk, SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
    os.close(disk)


def unmount(folder):
    until(f"{folder} to be free", lambda: not subprocess.run(["umount", folder], capture_output=True).returncode)
