"""Fails if a link of the documentation leads to no file or heading, or if the manual's index lacks a page."""

import re
import sys
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]


def read_prose(page: Path) -> str:
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def list_anchors(page: Path) -> list[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(page), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def list_errors() -> list[str]:
    index = SOURCE_DIRECTORY / "docs/README.md"
    manual = sorted(index.parent.glob("*.md"))
    errors = [f"the index lacks {page.name}" for page in manual
              if page != index and f"({page.name})" not in index.read_text()]
    for page in manual + sorted(SOURCE_DIRECTORY.glob("*.md")):
        for path, anchor in re.findall(r"\]\(([^):#]*)(?:#([^)]*))?\)", read_prose(page)):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                errors.append(f"{page.relative_to(SOURCE_DIRECTORY)}: broken link {path}#{anchor}")
    return errors


if __name__ == "__main__":
    sys.exit("\n".join(list_errors()) or None)
