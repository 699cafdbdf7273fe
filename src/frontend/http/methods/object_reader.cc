#include "frontend/http/methods/object_reader.h"

#include <algorithm>

namespace poolfs::http {

bool is_missing_object(const Error& error) {
  return std::ranges::count(std::array{ENOENT, ENOTDIR, EXDEV, ELOOP, EISDIR, ENXIO}, error.code) >
         0;
}

Result<ObjectReader> ObjectReader::open(const Request& request, std::string_view path,
                                        size_t prefix_size) {
  ObjectReader reader;
  reader.prefix_ = std::make_unique_for_overwrite<std::byte[]>(prefix_size);
  const auto content = request.file_system.read_file(
      request.caller, path, {reader.prefix_.get(), prefix_size},
      /*requires_cache_tree=*/true, prefix_size > 0 ? &reader.file_ : nullptr);
  if (!content && is_missing_object(content.error())) return make_error(ENOENT);
  reader.content_ = TRY(content);
  if (reader.file_) reader.file_->defer_release();
  return reader;
}

Result<std::string_view> ObjectReader::read_all(const Request& request) {
  if (file_) {
    auto bytes = std::make_unique_for_overwrite<std::byte[]>(get_size());
    std::ranges::copy(get_prefix(), bytes.get());
    prefix_ = std::move(bytes);
    for (size_t& offset = content_.read_size; offset < get_size();) {
      offset += TRY(read_open_file(request, offset, {&prefix_[offset], get_size() - offset}));
    }
    file_.reset();
  }
  return std::string_view(reinterpret_cast<const char*>(prefix_.get()), get_size());
}

Result<size_t> ObjectReader::read_part(const Request& request, uint64_t offset,
                                       std::span<std::byte> output) {
  if (offset < content_.read_size) {
    const size_t count = std::min(output.size(), content_.read_size - offset);
    std::copy_n(&prefix_[offset], count, output.begin());
    return count;
  }
  prefix_.reset();
  return read_open_file(request, offset, output);
}

Result<size_t> ObjectReader::read_open_file(const Request& request, uint64_t offset,
                                            std::span<std::byte> output) {
  const size_t count = TRY(file_->read(request.caller, offset, output));
  // The body of a file that is written in place must not mix two versions.
  const Attributes& initial = content_.attributes;
  if (count == 0 ||
      (!initial.is_immutable &&
       TRY(request.file_system.get_attributes(request.caller, initial.inode)).content_version !=
           initial.content_version)) {
    return make_error(ESTALE);
  }
  return count;
}

}  // namespace poolfs::http
