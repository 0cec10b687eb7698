#!/usr/bin/env python3
"""Counts each crate's lines of product code and its named constants, at two commits.

    scripts/code-size.py 63785029 HEAD

It reads `src/`, and leaves out blank lines, comments, and the modules that are marked `#[cfg(test)]`.
"""

import io
import re
import subprocess
import sys
import tarfile
from collections import Counter
from pathlib import PurePosixPath

TEST_FILE = re.compile(r'#\[cfg\(test\)\]\n(?:#\[path = "(.*)\.rs"\]\n)?(?:pub\S* )?mod (\w+);')
TEST_BLOCK = re.compile(r"^#\[cfg\(test\)\]\n[^\n]*\{\n.*?^\}", re.M | re.S)
CONSTANT = re.compile(r"(pub\S* )?const [A-Z][A-Z0-9_]*:")


def count(commit: str) -> tuple[Counter[str], Counter[str]]:
    with tarfile.open(fileobj=io.BytesIO(subprocess.check_output(["git", "archive", commit, "crates"]))) as tar:
        names = [it for it in tar.getnames() if re.fullmatch(r"crates/[^/]+/src/.*\.rs", it)]
        texts = {PurePosixPath(it[:-3]): file.read().decode() for it in names if (file := tar.extractfile(it))}
    tests = {
        path.parent / named if named else (path.parent if path.name in ("lib", "main", "mod") else path) / module
        for path, text in texts.items()
        for named, module in TEST_FILE.findall(text)
    }
    lines, constants = Counter[str](), Counter[str]()
    for path, text in texts.items():
        if tests.isdisjoint([path, *path.parents]):
            code = [it for it in map(str.strip, TEST_BLOCK.sub("", text).splitlines()) if it and it[:2] != "//"]
            lines[path.parts[1]] += len(code)
            constants[path.parts[1]] += sum(bool(CONSTANT.match(it)) for it in code)
    return lines, constants


def main() -> None:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    (old_lines, old_constants), (lines, constants) = map(count, sys.argv[1:])
    columns = [old_lines, lines, old_constants, constants]
    print("| Crate | Lines before | Lines after | Constants before | Constants after |\n|---|--:|--:|--:|--:|")
    for crate in sorted({*old_lines, *lines}):
        print(f"| `{crate}` |", " | ".join(f"{it[crate]:,}" for it in columns), "|")
    print("| All |", " | ".join(f"{it.total():,}" for it in columns), "|")


if __name__ == "__main__":
    main()
