"""Messages as dictionaries, by the published schema. The key `is` has a message's name, and an enumeration's value is its name."""

from __future__ import annotations

import struct
from pathlib import Path
from typing import Any, NamedTuple
from xml.etree import ElementTree

Message = dict[str, Any]
SCHEMA = ElementTree.parse(Path(__file__).parents[3] / "protocol/messages/src/main/resources/meridian.xml").getroot()
FORMATS = {"char": "s", "uint8": "B", "int8": "b", "int16": "h", "uint16": "H", "int32": "i", "uint32": "I", "int64": "q", "uint64": "Q"}
TYPES = {each.attrib["name"]: each for each in SCHEMA.iterfind("types/*")}
HEADER = struct.Struct("<HHHH")


class Field(NamedTuple):
    name: str
    layout: struct.Struct
    names: dict[int, str]


def field_of(element: ElementTree.Element) -> Field:
    name, kind = element.attrib["name"], element.attrib["type"]
    if kind in FORMATS:
        return Field(name, struct.Struct("<" + FORMATS[kind]), {})
    declared = TYPES[kind].attrib
    if "encodingType" in declared:
        return Field(name, struct.Struct("<" + FORMATS[declared["encodingType"]]), {int(value.text or 0): value.attrib["name"] for value in TYPES[kind]})
    letter = "s" if declared["primitiveType"] in ("char", "uint8") else FORMATS[declared["primitiveType"]]
    return Field(name, struct.Struct(f"<{declared['length']}{letter}"), {})


LAYOUTS = {int(each.attrib["id"]): (each.attrib["name"], [field_of(field) for field in each]) for each in SCHEMA.iterfind("{*}message")}
TEMPLATES = {name: template for template, (name, _) in LAYOUTS.items()}


def encode(message: Message) -> bytes:
    """A field that is left out is 0."""
    block = b""
    for name, layout, names in LAYOUTS[TEMPLATES[message["is"]]][1]:
        value = message.get(name)
        if value is None:
            block += bytes(layout.size)
        elif isinstance(value, list):
            block += struct.pack(f"<{len(value)}{layout.format[-1]}", *value).ljust(layout.size, b"\0")
        elif names:
            block += layout.pack(next(number for number, each in names.items() if each == value))
        else:
            block += layout.pack(value.encode("latin-1") if isinstance(value, str) else value)
    return HEADER.pack(len(block), TEMPLATES[message["is"]], 7, int(SCHEMA.attrib["version"])) + block


def decode(data: bytes) -> Message:
    kind, fields = LAYOUTS[HEADER.unpack_from(data)[1]]
    message: Message = {"is": kind}
    offset, padded = HEADER.size, data + bytes(1024)
    for name, layout, names in fields:
        first, *more = layout.unpack_from(padded, offset)
        message[name] = [first, *more] if more else first.rstrip(b"\0").decode("latin-1") if isinstance(first, bytes) else names.get(first, first)
        offset += layout.size
    return message
