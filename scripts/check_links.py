#!/usr/bin/env python3
"""check_links.py [REPOSITORY]: reports each relative Markdown link to a missing file or heading.

A target counts only if Git does not ignore it. URLs are not fetched.
"""
import collections
import pathlib
import posixpath
import re
import subprocess
import sys
import urllib.parse

CODE_BLOCK = re.compile(r"^ *(`{3,}).*?^ *\1 *$", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"(`+)[^\n]+?\1")
HEADING = re.compile(r"^#{1,6} +(.+?) *$", re.MULTILINE)
LINK_TARGET = re.compile(r'\]\(([^)\s]+)(?: "[^"]*")?\)')


def list_files(repository: pathlib.Path) -> set[str]:
    command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    paths = subprocess.check_output(command, cwd=repository, text=True).split("\0")
    return {path for path in paths if (repository / path).is_file()}


def remove_code_blocks(text: str) -> str:
    """Keeps the line numbers."""
    return CODE_BLOCK.sub(lambda block: "\n" * block[0].count("\n"), text)


def list_anchors(text: str) -> set[str]:
    """Returns the anchors that GitHub gives to the headings of `text`."""
    anchors = set()
    counts: collections.Counter[str] = collections.Counter()
    for heading in HEADING.findall(text):
        anchor = re.sub(r"[^\w -]", "", LINK_TARGET.sub("", heading).lower()).replace(" ", "-")
        anchors.add(f"{anchor}-{counts[anchor]}" if counts[anchor] else anchor)
        counts[anchor] += 1
    return anchors


def find_broken_links(repository: pathlib.Path) -> list[str]:
    files = list_files(repository)
    paths = files | {str(parent) for file in files for parent in pathlib.Path(file).parents}
    pages = {
        file: remove_code_blocks((repository / file).read_text(encoding="utf-8"))
        for file in sorted(files) if file.endswith(".md")
    }
    anchors = {page: list_anchors(text) for page, text in pages.items()}
    errors = []
    for page, text in pages.items():
        for line_number, line in enumerate(text.split("\n"), start=1):
            for target in LINK_TARGET.findall(CODE_SPAN.sub("", line)):
                url = urllib.parse.urlsplit(target)
                if url.scheme:
                    continue
                path = posixpath.join(posixpath.dirname(page), urllib.parse.unquote(url.path))
                path = posixpath.normpath(path) if url.path else page
                if path not in paths:
                    errors.append(f"{page}:{line_number}: {path} does not exist")
                elif url.fragment and url.fragment not in anchors.get(path, ()):
                    errors.append(f"{page}:{line_number}: {path} has no heading #{url.fragment}")
    return errors


def main() -> int:
    default_repository = pathlib.Path(__file__).resolve().parent.parent
    repository = pathlib.Path(sys.argv[1]) if len(sys.argv) > 1 else default_repository
    errors = find_broken_links(repository)
    for error in errors:
        print(error, file=sys.stderr)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
