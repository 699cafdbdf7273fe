#pragma once

#include <sys/stat.h>

#include <cstdint>

namespace poolfs {

constexpr bool has_execute_bit(uint32_t mode) {
  return (mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
}

}  // namespace poolfs
