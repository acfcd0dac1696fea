"""The inventory file of syntick's fleet commands."""

import json
from collections.abc import Iterable, Mapping
from pathlib import Path


def _format_keys(table: Mapping[str, object]) -> str:
    # JSON's strings, numbers and lists are also TOML's.
    return "".join(f"{key} = {json.dumps(value, ensure_ascii=False)}\n" for key, value in table.items())


def write_inventory(path: Path, nodes: Iterable[Mapping[str, object]], **top_level_keys: object) -> None:
    """Each of `nodes` has the keys of a [[node]] table, such as name, role and admin."""
    path.write_text("[[node]]\n".join(map(_format_keys, [top_level_keys, *nodes])))
