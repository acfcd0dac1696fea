"""The command lines and configuration files of `syntick filter` and `syntick server`."""

import json
import pathlib
from collections.abc import Iterable


def write_config(path: pathlib.Path, **options: object) -> None:
    path.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in options.items()))


def format_service_flags(services: Iterable[str]) -> list[str]:
    return [word for service in services for word in ("--service", service)]


def make_daemon_command(program: object, role: str, interface: str, keyring: object, services: Iterable[str],
                        *arguments: object, admin_endpoint: str = "127.0.0.1:0") -> list[object]:
    return [program, role, "--interface", interface, "--keyring", keyring, "--admin-listen", admin_endpoint,
            *format_service_flags(services), *arguments]
