"""Damages the file of a replica."""
import struct

from harness.files import try_read_file
from harness.records import NAME_KIND, list_records, list_slot_offsets, write_bytes

FINGERPRINT_BYTE_INDEX = 6


def damage_name_slot(path, name):
    """Flips one fingerprint bit of the table slot of `name` in the pool file at `path`."""
    image = try_read_file(path)
    (slot_offset,) = (
        slot_offset
        for slot_offset, (offset, _) in zip(list_slot_offsets(image), list_records(image))
        if image[offset + 8] == NAME_KIND and image[offset + 40:].startswith(name)
    )
    offset = slot_offset + FINGERPRINT_BYTE_INDEX
    write_bytes(path, offset, struct.pack("B", image[offset] ^ 1))
