"""Locates the records in the bytes of a pool file with checksums, as docs/format.md lays it out."""
import os
import struct

INODE_KIND, NAME_KIND, ATTRIBUTE_KIND, TREE_KIND = 0x11, 0x12, 0x04, 0x05


def list_records(image):
    """Returns the offset and the size of each table record."""
    bucket_count, record_count, block_count = struct.unpack_from("<3Q", image, 160)
    record_heap = (4096 + struct.unpack_from("<Q", image, 136)[0] + 4095) // 4096 * 4096
    data_heap = (record_heap + record_count * 192 + 4095) // 4096 * 4096
    trailer = struct.unpack_from("<Q", image, 2064)[0]
    table = (trailer - block_count * 8) // 256 * 256 - bucket_count * 256
    records = []
    for index in range(bucket_count * 16):
        (slot,) = struct.unpack_from("<Q", image, table + index * 16)
        if index % 16 != 0 and slot != 0:
            unit = slot & 0x7FFFFFFF
            offset = data_heap + unit * 4096 if slot >> 31 & 1 else record_heap + unit * 192
            records.append((offset, ((slot >> 32 & 0xFF) + 1) * 16))
    return records


def list_record_offsets(image):
    return [offset for offset, _ in list_records(image)]


def find_record(pool, kind, predicate):
    """Returns the offset and the bytes of the one record that `predicate` accepts."""
    with open(pool, "rb") as file:
        image = file.read()
    records = ((offset, image[offset:offset + size]) for offset, size in list_records(image))
    (match,) = (item for item in records if item[1][8] == kind and predicate(item[1]))
    return match


def write_bytes(pool, offset, content):
    with open(pool, "r+b", 0) as file:
        os.pwrite(file.fileno(), content, offset)


def damage_record(pool, kind, predicate):
    """Inverts 2 bytes, which `fsck --repair` cannot correct."""
    offset, record = find_record(pool, kind, predicate)
    write_bytes(pool, offset + 16, bytes(byte ^ 0xFF for byte in record[16:18]))


def write_record(pool, offset, record, checksum_offset):
    """Writes the bytearray `record` with its CRC-32C."""
    struct.pack_into("<I", record, checksum_offset, 0)
    checksum = 0xFFFFFFFF
    for byte in record:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    struct.pack_into("<I", record, checksum_offset, checksum ^ 0xFFFFFFFF)
    write_bytes(pool, offset, record)
