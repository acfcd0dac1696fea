"""The command lines of `syntick filter` and `syntick server`."""

from collections.abc import Iterable


def format_service_flags(services: Iterable[str]) -> list[str]:
    return [word for service in services for word in ("--service", service)]


def make_daemon_command(program: object, role: str, interface: str, keyring: object, services: Iterable[str],
                        *arguments: object, admin_endpoint: str = "127.0.0.1:0") -> list[object]:
    return [program, role, "--interface", interface, "--keyring", keyring, "--admin-listen", admin_endpoint,
            *format_service_flags(services), *arguments]
