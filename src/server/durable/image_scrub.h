// The disk's part of a scrub. A durable server keeps its metadata in memory, so no request would
// show damage to that part of its image before the next start.
#pragma once

#include "server/durable/disk_gate.h"

namespace poolfs {

// A page-aligned `segment` is read in this many parts, one after the other.
uint64_t count_scrubbed_parts(Region segment);
// Loads the paged bytes of one part. Appends each other page whose stored copy is damaged to
// `damaged_pages`. A failure of the disk goes to the log.
void read_scrubbed_part(const DiskContext& disk, Region segment, uint64_t part_index,
                        std::vector<Region>& damaged_pages);

}  // namespace poolfs
