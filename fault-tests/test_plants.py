"""Every planted bug applies to the sources, so that `check_plants.py` can build it."""

import subprocess
import unittest
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent


class PlantsTest(unittest.TestCase):
    def test_every_patch_applies(self) -> None:
        patches = sorted((DIRECTORY / "plants").glob("*.patch"))
        self.assertTrue(patches)
        for patch in patches:
            with self.subTest(patch=patch.name):
                result = subprocess.run(
                    ["git", "apply", "--check", patch], cwd=DIRECTORY.parent, capture_output=True, text=True
                )
                self.assertEqual(result.returncode, 0, result.stderr)
