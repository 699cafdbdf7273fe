// Self-describing file content. A reader needs only the object's name to verify every byte, so
// processes that share no memory can verify each other's objects.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "common/result.h"

namespace poolfs::bench {

struct Writer {
  uint64_t run_id = 0;
  uint32_t client_index = 0;
  // The client had published its objects below this number before it wrote this one.
  uint32_t published_count = 0;
};

inline constexpr size_t kMinObjectSize = 64;

// Objects that differ in `name`, `writer`, `version` or size differ in every 8-byte word after the
// header, and so do two offsets of one object. Requires content.size() >= kMinObjectSize.
void fill_object(std::span<std::byte> content, std::string_view name, const Writer& writer,
                 uint64_t version);

// Fails with EBADMSG unless `content` is exactly what fill_object() produced for `name`. Reads all
// of `content` in either case, so that a wrong object costs the same time as a right one.
Result<Writer> verify_object(std::span<const std::byte> content, std::string_view name);

}  // namespace poolfs::bench
