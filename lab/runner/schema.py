"""Builds dataclasses from parsed TOML or JSON, checking keys, types and ranges."""
import dataclasses
import difflib
import functools
import math
import tomllib
import types
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar, Union, cast, get_args, get_origin, get_type_hints

from harness.errors import InputError

Schema = TypeVar("Schema")


@dataclasses.dataclass(frozen=True)
class Range:
    """An inclusive range for a number, or for the length of an array, given through typing.Annotated."""

    minimum: float
    maximum: float = math.inf

    def check_value(self, value: Any, key: str) -> None:
        number, subject = (len(value), f"the length of {key}") if isinstance(value, list) else (value, key)
        if not self.minimum <= number <= self.maximum:
            upper_bound = f" and at most {self.maximum:g}" if self.maximum < math.inf else ""
            raise InputError(f"{subject} is {number}; it must be at least {self.minimum:g}{upper_bound}")


def require(condition: object, message: str) -> None:
    if not condition:
        raise InputError(message)


def read_toml(path: Path) -> dict[str, Any]:
    try:
        return tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except (OSError, UnicodeError, tomllib.TOMLDecodeError) as error:
        raise InputError(f"cannot read {path}: {error}") from error


def parse_document(schema: type[Schema], document: dict[str, Any]) -> Schema:
    return cast(Schema, _parse_value(schema, document, ""))


def make_document(instance: Any) -> dict[str, Any]:
    """The inverse of parse_document. Omits fields that are None."""
    return dataclasses.asdict(
        instance,
        dict_factory=lambda items: {name.rstrip("_"): value for name, value in items if value is not None},
    )


@functools.cache
def _get_fields(schema: Any) -> dict[str, tuple[dataclasses.Field[Any], Any]]:
    """Fields and their types by key. A trailing underscore lets a Python keyword be a key."""
    hints = get_type_hints(schema, include_extras=True)
    return {field.name.rstrip("_"): (field, hints[field.name]) for field in dataclasses.fields(schema)}


def _parse_table(schema: Any, table: Any, key: str) -> Any:
    require(isinstance(table, dict), f"{key} is {table!r}; it must be a table")
    prefix = f"{key}." if key else ""
    fields = _get_fields(schema)
    for name in sorted(table.keys() - fields.keys()):
        matches = difflib.get_close_matches(name, fields, n=1)
        hint = f"did you mean {matches[0]}?" if matches else f"the keys are {', '.join(fields)}"
        raise InputError(f"unknown key {prefix}{name}; {hint}")
    arguments = {}
    for name, (field, annotation) in fields.items():
        if name in table:
            arguments[field.name] = _parse_value(annotation, table[name], prefix + name)
        elif field.default is dataclasses.MISSING and field.default_factory is dataclasses.MISSING:
            raise InputError(f"missing key {prefix}{name}")
    return schema(**arguments)


def _parse_scalar(annotation: Any, value: Any, key: str) -> Any:
    if type(value) is float:
        require(math.isfinite(value), f"{key} is {value}; it must be finite")
        if annotation is int and value.is_integer():
            return int(value)
    if type(value) is annotation or (annotation is float and type(value) is int):
        return value
    description = {int: "an integer", float: "a number", str: "a string", bool: "true or false"}[annotation]
    raise InputError(f"{key} is {value!r}; it must be {description}")


def _parse_value(annotation: Any, value: Any, key: str) -> Any:
    origin, arguments = get_origin(annotation), get_args(annotation)
    if origin is None:
        parse = _parse_table if dataclasses.is_dataclass(annotation) else _parse_scalar
        return parse(annotation, value, key)
    if origin is Annotated:
        parsed = _parse_value(arguments[0], value, key)
        arguments[1].check_value(parsed, key)
        return parsed
    if origin in (Union, types.UnionType):  # only `X | None` occurs, and None is never written
        return _parse_value(arguments[0], value, key)
    if origin is Literal:
        choices = ", ".join(map(str, arguments))
        require(value in arguments, f"{key} is {value!r}; it must be one of {choices}")
        return value
    if origin is dict:
        require(isinstance(value, dict), f"{key} is {value!r}; it must be a table")
        return {
            _parse_value(arguments[0], name, f"a key of {key}"): _parse_value(
                arguments[1], item, f"{key}.{name}"
            )
            for name, item in value.items()
        }
    require(isinstance(value, (list, tuple)), f"{key} is {value!r}; it must be an array")
    item_types = arguments if origin is tuple else arguments * len(value)
    require(len(value) == len(item_types), f"{key} is {value!r}; it must have {len(item_types)} elements")
    return origin(
        _parse_value(item_types[index], item, f"{key}[{index}]") for index, item in enumerate(value)
    )
