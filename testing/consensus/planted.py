"""Plants one bug at a time in a copy of a class of the sequencer, and says which check of the seeds catches it. `run planted` calls it."""

import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import tomllib

PACKAGE = "meridian.sequencer.simulation"
HERE = Path(__file__).parent
SOURCES = HERE / "../../cluster/sequencer/src/main/java/meridian/sequencer"


def plant(bug: dict[str, str], directory: str) -> None:
    """Spaces and line breaks in the right text do not matter."""
    original = SOURCES / f"{bug['in']}.java"
    pattern = r"\s*".join(map(re.escape, bug["right"].split()))
    text, count = re.subn(pattern, bug["wrong"], original.read_text())
    if not count:
        sys.exit(f"{original.name} no longer says: {bug['right']}")
    source = Path(directory, original.name)
    source.write_text(text)
    subprocess.run(["javac", "-proc:none", "-d", directory, str(source)], check=True)


def catches(bug: dict[str, str], seeds: str, java: list[str]) -> str | None:
    """The first check that fails, and its seed."""
    test = [f"{PACKAGE}.OneScene", bug["scene"]] if "scene" in bug else [f"{PACKAGE}.Seeds", "0", seeds, "1"]
    with tempfile.TemporaryDirectory() as directory:
        plant(bug, directory)
        environment = os.environ | {"CLASSPATH": f"{directory}:{os.environ['CLASSPATH']}"}
        output = subprocess.run(java + test, env=environment, capture_output=True, text=True, check=False).stdout
    failure = re.search(r"FAILED \d+: (.*) \[(\w+)", output)
    return f"{failure[1]} | {failure[2]}" if failure else None


def main(wanted: str, seeds: str, java: list[str]) -> None:
    bugs = [bug for bug in tomllib.loads((HERE / "planted.toml").read_text())["bug"] if re.search(wanted, bug["name"])]
    missed = 0
    print("| Planted bug | The check that fails | Seed |\n|---|---|---|")
    for bug in bugs:
        check = catches(bug, seeds, java)
        missed += check is None
        print(f"| {bug['name']} | {check or 'NOT CAUGHT |'} |", flush=True)
    sys.exit(f"{missed} of {len(bugs)} were not caught" if missed else 0)


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2], sys.argv[3:])
