"""Runs the command line of one built checkout."""

import json
import os
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

COMMAND_TIMEOUT_S = 300


@dataclass(frozen=True)
class Build:
    name: str
    checkout: Path

    @staticmethod
    def parse_argument(argument: str) -> "Build":
        name, _, checkout = argument.partition("=")
        build = Build(name, Path(checkout).resolve())
        if not build.get_jar().is_file():
            raise SystemExit(f"--build {argument}: expected NAME=CHECKOUT, but {build.get_jar()} does not exist")
        return build

    def get_jar(self) -> Path:
        return self.checkout / "target" / "ldfi.jar"

    def start_process(
        self, *arguments: object, stdout: IO[str] | int, stderr: IO[str] | int, java_options: str = ""
    ) -> subprocess.Popen[str]:
        """`java_options` override the defaults of the build's launcher."""
        environment = {**os.environ, "LDFI_JAR": str(self.get_jar())}
        if java_options:
            environment["_JAVA_OPTIONS"] = java_options
        command = [str(part) for part in (self.checkout / "packaging" / "bin" / "ldfi", *arguments)]
        return subprocess.Popen(command, stdout=stdout, stderr=stderr, env=environment, text=True)

    def run_command(self, *arguments: object) -> str:
        """Returns the standard output of a command that must succeed."""
        with self.start_process(*arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
            try:
                output, errors = process.communicate(timeout=COMMAND_TIMEOUT_S)
            finally:
                process.kill()
        if process.returncode != 0:
            raise RuntimeError(f"{process.args!r} exited with {process.returncode}: {errors}")
        return output

    def read_cluster_status(self, cluster_directory: Path) -> Any:
        return json.loads(self.run_command("cluster", "status", "--dir", cluster_directory, "--json"))
