"""The layering of docs/architecture.md."""

import collections
import graphlib
import pathlib
import re

from harness.host import REPOSITORY_ROOT

SOURCE_DIRECTORY = REPOSITORY_ROOT / "src"


def get_component(path):
    """The vector kernels are a directory only because each needs compiler flags of its own."""
    return str(path.parent).removesuffix("/lanes")


def read_dependencies():
    dependencies = collections.defaultdict(set)
    for path in SOURCE_DIRECTORY.rglob("*.[ch]pp"):
        component = get_component(path.relative_to(SOURCE_DIRECTORY))
        headers = re.findall(r'#include "(.+)"', path.read_text())
        dependencies[component] |= {get_component(pathlib.Path(header)) for header in headers} - {component}
    return dependencies


def test_directories_include_each_other_in_no_cycle():
    order = list(graphlib.TopologicalSorter(read_dependencies()).static_order())
    assert order.index("packet") < order.index("server") < order.index("cli")


def test_only_the_servers_bpf_programs_include_their_headers():
    users = [component for component, included in read_dependencies().items()
             if any(name.startswith("server/bpf") for name in included)]
    assert users and all(component.startswith("server/bpf") for component in users)
