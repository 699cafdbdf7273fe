#include "tools/bench/patterns/access_pattern.h"

#include <fmt/format.h>

#include <array>
#include <utility>

#include "tools/bench/patterns/distributions.h"

namespace poolfs::bench {
namespace {

constexpr uint32_t kDigestDirectoryCount = 256;

struct PatternDefinition {
  std::string_view name;
  std::unique_ptr<AccessPattern> (*make_pattern)(const Workload&);
};

constexpr std::array kPatterns = {PatternDefinition{"minimal", make_minimal_pattern},
                                  PatternDefinition{"ccache", make_ccache_pattern},
                                  PatternDefinition{"bazel", make_bazel_pattern}};

}  // namespace

Result<Writer> verify_file(const EntryFile& file, bool is_shared) {
  const Writer writer = TRY(verify_object(file.content, file.path));
  const auto check_size = [&](std::optional<uint64_t> size,
                              std::string_view call_name) -> Result<void> {
    if (!size || *size == file.content.size()) return {};
    return make_error(EBADMSG, "{}: read {} bytes, but {} returned the size {}", file.path,
                      file.content.size(), call_name, *size);
  };
  TRY(check_size(file.fstat_size, "fstat"));
  if (!is_shared) TRY(check_size(file.lstat_size, "lstat"));
  return writer;
}

std::vector<std::string> list_pattern_names() {
  std::vector<std::string> names;
  names.reserve(kPatterns.size());
  for (const PatternDefinition& pattern : kPatterns) names.emplace_back(pattern.name);
  return names;
}

Result<std::unique_ptr<AccessPattern>> make_access_pattern(const Workload& workload) {
  for (const PatternDefinition& pattern : kPatterns) {
    if (pattern.name == workload.pattern) return pattern.make_pattern(workload);
  }
  return make_error(EINVAL, "pattern '{}' is not one of {}", workload.pattern,
                    fmt::join(list_pattern_names(), ", "));
}

DigestDirectories::DigestDirectories(std::string parent_path, const Workload& workload)
    : parent_path_(std::move(parent_path)),
      count_(workload.hot_directory_count > 0 ? workload.hot_directory_count
                                              : kDigestDirectoryCount) {}

std::vector<std::string> DigestDirectories::list_paths() const {
  std::vector<std::string> paths;
  paths.reserve(count_);
  for (uint32_t index = 0; index < count_; ++index) {
    paths.push_back(fmt::format("{}/{:02x}", parent_path_, index));
  }
  return paths;
}

std::string DigestDirectories::get_file_path(const EntryName& name, char role,
                                             size_t name_length) const {
  const uint64_t index = mix_bits(mix_bits(name.key) + static_cast<uint64_t>(role)) % count_;
  return fmt::format("{}/{:02x}/{:_<{}}{}", parent_path_, index, name.stem, name_length - 1, role);
}

}  // namespace poolfs::bench
