#include "frontend/cache/bazel_path.h"

#include "frontend/cache/digest_verifier.h"

namespace poolfs {
namespace {

constexpr size_t kPrefixLength = 2;

}  // namespace

std::string BazelCache::format_path(std::string_view kind, std::string_view digest) const {
  return has_disk_layout
             ? fmt::format("{}/{}/{}/{}", root, kind, digest.substr(0, kPrefixLength), digest)
             : fmt::format("{}/{}/{}", root, kind, digest);
}

std::optional<BazelCache> find_bazel_cache(const ObjectPath& path, std::string_view kind) {
  const std::string_view digest = path.get_name();
  if (!is_digest(digest)) return std::nullopt;
  auto directories = std::span(path.get_components()).first(path.get_parent_depth());
  // "ac" is also a possible prefix, so the disk layout comes first.
  BazelCache cache;
  if (directories.size() >= 2 && directories.back() == digest.substr(0, kPrefixLength)) {
    const std::string& grandparent = directories[directories.size() - 2];
    cache.has_disk_layout = grandparent == kActionDirectory || grandparent == kBlobDirectory;
    if (cache.has_disk_layout) directories = directories.first(directories.size() - 1);
  }
  if (directories.empty() || directories.back() != kind) return std::nullopt;
  for (const std::string& name : directories.first(directories.size() - 1))
    cache.root += '/' + name;
  return cache;
}

Result<std::optional<BazelCache>> find_action_cache(const CacheRequest& request) {
  const ObjectPath& path = request.path;
  for (const std::string_view kind : {kActionDirectory, kBlobDirectory}) {
    if (!path.get_name().starts_with(kActionDirectory)) break;
    const auto disk_cache = find_bazel_cache(path, kind);
    if (!disk_cache || !disk_cache->has_disk_layout) continue;
    std::vector<std::string> components = path.get_components();
    components.pop_back();
    components.back() = kBlobDirectory;
    const auto blobs =
        request.store.get_attributes(request.caller, TRY(ObjectPath::create(components)));
    if (!blobs && blobs.error().code == ENOENT) break;
    TRY(blobs);
    return BazelCache{fmt::format("{}/{}", disk_cache->root, kind)};
  }
  return find_bazel_cache(path, kActionDirectory);
}

}  // namespace poolfs
