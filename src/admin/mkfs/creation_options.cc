#include "admin/mkfs/creation_options.h"

#include <fmt/format.h>

#include <set>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace poolfs {
namespace {

// With these, the longest values of all options fit into Superblock::creation_options.
constexpr size_t kMaxBaseLength = 48;
constexpr size_t kMaxSealLength = 24;

struct OptionValue {
  std::string_view name;
  std::string value;  // Empty for the default.
};

std::string format_count(uint64_t count) { return count == 0 ? "" : std::to_string(count); }

std::string format_exact_size(uint64_t size) {
  std::string unit;
  for (const char next_unit : {'K', 'M', 'G', 'T'}) {
    if (size == 0 || size % 1024 != 0) break;
    size /= 1024;
    unit = next_unit;
  }
  return format_count(size) + unit;
}

std::string normalize_path(const std::filesystem::path& path) {
  const std::filesystem::path normal = path.lexically_normal();
  return (normal.has_filename() ? normal : normal.parent_path()).native();
}

// Replaces the start of a long `text` by a hash of the whole.
std::string abbreviate_text(const std::string& text, size_t max_length) {
  if (text.size() <= max_length) return text;
  const std::string prefix = fmt::format("[{:08x}]", XXH32(text.data(), text.size(), 0));
  return prefix + text.substr(text.size() - max_length + prefix.size());
}

// The order is part of the format.
std::vector<OptionValue> list_option_values(const MakePoolOptions& options) {
  std::set<std::string> seals;
  for (const std::string& path : options.sealed_paths) seals.insert(normalize_path(path));
  const bool has_default_lease = options.lease == MakePoolOptions().lease;
  return {{"--size", format_exact_size(options.size)},
          {"--base", abbreviate_text(normalize_path(options.base_directory), kMaxBaseLength)},
          {"--seal", abbreviate_text(fmt::to_string(fmt::join(seals, ", ")), kMaxSealLength)},
          {"--lease", has_default_lease ? "" : fmt::format("{}ms", options.lease.count())},
          {"--no-checksums", options.has_checksums ? "" : "1"},
          {"--max-hosts", format_count(options.max_hosts)},
          {"--max-entries", format_count(options.max_entries)},
          {"--records", format_count(options.record_count)},
          {"--word-lines", format_count(options.word_line_count)},
          {"--listing-pages", format_count(options.listing_page_count)}};
}

}  // namespace

void record_creation_options(Superblock& superblock, const MakePoolOptions& options) {
  std::string text;
  for (const OptionValue& option : list_option_values(options)) text += option.value + '\0';
  auto& record = superblock.creation_options;
  if (text.size() <= record.size()) text.copy(record.data(), record.size());
}

Result<void> check_creation_options(const Superblock& superblock, const MakePoolOptions& options) {
  std::string_view text(superblock.creation_options.begin(), superblock.creation_options.end());
  if (text.front() == '\0') return {};
  for (const auto& [name, value] : list_option_values(options)) {
    const std::string_view recorded_value = text.substr(0, text.find('\0'));
    text.remove_prefix(std::min(recorded_value.size() + 1, text.size()));
    if (value.empty() || value == recorded_value) continue;
    return make_error(EINVAL,
                      "{0} cannot change an existing pool, which was created {1}; restore that, or "
                      "create a new pool and copy the files with `poolfs export` and `import`",
                      name,
                      recorded_value.empty() ? fmt::format("without {}", name)
                                             : fmt::format("with {} {}", name, recorded_value));
  }
  return {};
}

}  // namespace poolfs
