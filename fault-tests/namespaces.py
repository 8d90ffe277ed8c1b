"""Private mount, network and pid namespaces for a run."""

import os
import subprocess
import sys
from pathlib import Path

from disk import run_command

UNSHARE_COMMAND = ["unshare", "--mount", "--net", "--pid", "--mount-proc", "--kill-child"]
NAMESPACE_VARIABLE = "LDFI_FAULT_TEST_IN_NAMESPACES"


def has_privileges() -> bool:
    return os.access("/dev/loop-control", os.W_OK) and subprocess.run([*UNSHARE_COMMAND, "true"]).returncode == 0


def is_in_namespaces() -> bool:
    return NAMESPACE_VARIABLE in os.environ


def restart_in_namespaces() -> None:
    """Every process, mount and network device of the run ends with the first process of the new namespaces."""
    os.environ[NAMESPACE_VARIABLE] = "1"
    os.execvp(UNSHARE_COMMAND[0], [*UNSHARE_COMMAND, sys.executable, *sys.argv])


def mount_temporary_directories(*directories: Path) -> None:
    """Mounts a tmpfs, which ends with the mount namespace, on each of directories and on the JVM's performance data.

    The file names of that data are pids, which repeat in other pid namespaces.
    """
    for directory in (*directories, Path("/tmp/hsperfdata_root")):
        directory.mkdir(exist_ok=True)
        run_command("mount", "-t", "tmpfs", "tmpfs", directory)
