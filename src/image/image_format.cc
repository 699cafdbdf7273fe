#include "image/image_format.h"

#include <sys/stat.h>
#include <xxhash.h>

#include "common/bits.h"

namespace poolfs {

uint64_t get_image_bucket_index(std::string_view name, uint64_t entry_count) {
  const uint64_t hash = XXH3_64bits(name.data(), name.size()) >> 32;
  return (hash * get_image_bucket_count(entry_count)) >> 32;
}

uint32_t compute_image_checksum(std::span<const std::byte> bytes, uint64_t seed) {
  return static_cast<uint32_t>(XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed));
}

std::vector<uint32_t> compute_image_data_checksums(std::span<const std::byte> data,
                                                   uint64_t first_block) {
  std::vector<uint32_t> checksums(divide_up(data.size(), kBlockSize));
  for (size_t index = 0; index < checksums.size(); ++index) {
    const auto rest = data.subspan(index * kBlockSize);
    checksums[index] =
        compute_image_checksum(rest.first(std::min(rest.size(), kBlockSize)), first_block + index);
  }
  return checksums;
}

bool is_valid_image_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxNameLength && name != "." && name != ".." &&
         name.find('/') == std::string_view::npos && name.find('\0') == std::string_view::npos;
}

bool is_valid_image_file_type(uint32_t type) {
  return type == S_IFREG || type == S_IFDIR || type == S_IFLNK || type == S_IFIFO ||
         type == S_IFSOCK || type == S_IFCHR || type == S_IFBLK;
}

}  // namespace poolfs
