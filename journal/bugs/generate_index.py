#!/usr/bin/env python3
"""Writes README.md beside this script, from the title of each bug's file."""

from pathlib import Path

directory = Path(__file__).parent
lines = [
    "# Bugs by area",
    "",
    "`generate_index.py` writes this page. An open bug says so in its title.",
]
for area in sorted(path for path in directory.iterdir() if path.is_dir()):
    lines += ["", f"## {area.name}", ""]
    for path in sorted(area.glob("*.md")):
        title = path.read_text().splitlines()[0].removeprefix("# ")
        lines.append(f"- [{title}]({area.name}/{path.name})")
(directory / "README.md").write_text("\n".join(lines) + "\n")
