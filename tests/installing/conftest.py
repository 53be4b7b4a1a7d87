"""Installing as a user would, in roots that have nothing of this machine's."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
sys.path.append(str(ROOT / "tests/cluster"))

from harness import words  # noqa: E402

HERE = Path(__file__).resolve().parent
WORK = ROOT / "build/wheel"
ANALYST = 4242  # as in make_root.sh
PLATFORMS = ["manylinux2014_x86_64", *(f"manylinux_2_{minor}_x86_64" for minor in range(17, 29))]


class Machine:
    """One of the roots of make_root.sh. `home` has the same path inside and outside."""

    def __init__(self, kind):
        subprocess.run([HERE / "make_root.sh", WORK, kind], check=True)
        self.root = WORK / "roots" / kind
        self.home = Path(tempfile.mkdtemp(prefix="home"))  # a socket's path must be short
        self.home.chmod(0o755)
        os.chown(self.home, ANALYST, ANALYST)

    def download(self, *requirements):
        """For the root's pip, which has no index. We ask for what glibc 2.28 can use, whatever the root has."""
        version = self.run("python3 --version").split()[1]
        subprocess.run(words(sys.executable, "-m pip download --quiet --only-binary :all: --python-version", version,
                             *(f"--platform {platform}" for platform in PLATFORMS), "--dest", self.home / "wheels",
                             *requirements), check=True)

    def enter(self, user=ANALYST):
        """The words to put before a command."""
        return words(HERE / "enter.sh", self.root, self.home, user, f"env HOME={self.home}",
                     f"PATH={self.home}/venv/bin:/usr/local/bin:/usr/bin:/usr/sbin:/bin:/sbin",
                     f"PIP_NO_INDEX=1 PIP_FIND_LINKS={self.home}/wheels JOBS={os.environ.get('JOBS', os.cpu_count())}")

    def run(self, *command, timeout_seconds=600):
        done = subprocess.run(self.enter() + words(*command), capture_output=True, text=True,
                              timeout=timeout_seconds, env={"PATH": os.environ["PATH"]})
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def python(self, script, *arguments):
        (self.home / "script.py").write_text(script)
        return self.run("python script.py", *arguments)


@pytest.fixture(scope="module")
def root(request):
    """Its parameter is the kind of root. The home is kept if a test fails."""
    assert os.geteuid() == 0, "making and entering the roots needs root"
    failures = request.session.testsfailed
    made = Machine(request.param)
    yield made
    if request.session.testsfailed == failures:
        shutil.rmtree(made.home)
        shutil.rmtree(made.root / made.home.relative_to("/"))  # where it was mounted
