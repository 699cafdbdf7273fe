"""Locates the records in the bytes of a pool file with checksums, as docs/format.md lays it out."""
import struct


def list_record_offsets(image):
    bucket_count, record_count, block_count = struct.unpack_from("<3Q", image, 160)
    record_heap = (4096 + struct.unpack_from("<Q", image, 136)[0] + 4095) // 4096 * 4096
    data_heap = (record_heap + record_count * 192 + 4095) // 4096 * 4096
    trailer = struct.unpack_from("<Q", image, 2064)[0]
    table = (trailer - block_count * 8) // 256 * 256 - bucket_count * 256
    offsets = []
    for index in range(bucket_count * 16):
        (slot,) = struct.unpack_from("<Q", image, table + index * 16)
        if index % 16 != 0 and slot != 0:
            unit = slot & 0x7FFFFFFF
            offsets.append(data_heap + unit * 4096 if slot >> 31 & 1 else record_heap + unit * 192)
    return offsets
