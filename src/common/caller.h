#pragma once

#include <algorithm>
#include <vector>

#include "poolfs/types.h"

namespace poolfs {

// `groups` are the supplementary groups.
inline Caller make_caller(uint32_t uid, uint32_t gid, std::vector<uint32_t> groups) {
  return {uid, gid, [groups = std::move(groups)](uint32_t group) {
            return std::ranges::find(groups, group) != groups.end();
          }};
}

}  // namespace poolfs
