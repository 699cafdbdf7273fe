// Reads the files of a stopped striped pool, which versions up to 1.3 created, for `poolfs export`.
//
// The last region of such a pool, the data heap, is divided into stripes, which the members from
// `first_data_member` on hold in rotation. MemberGeometry::region gives its pool offsets.
//
//   member 0:  every byte before the data heap, at its pool offset | stripes, if any | unused
//   others:    superblock page | stripes | unused
#pragma once

#include "pool/pool.h"

namespace poolfs {

// Returns a copy-on-write pool without hosts, so no file changes. `paths` has every file of every
// member, in any order. Of two replicas, the later one is used.
//
// Fails if a file may lack confirmed changes, unless `is_forced`: it was in use when it was copied,
// its partner is missing, or another member depends on a batch that it lacks.
Result<std::shared_ptr<Pool>> open_striped_files(std::span<const std::string> paths,
                                                 bool is_forced);

}  // namespace poolfs
