#include "frontend/cache/action_result.h"

#include <algorithm>
#include <protozero/pbf_reader.hpp>
#include <set>

#include "common/thread/parallel_tasks.h"
#include "frontend/cache/digest_verifier.h"

namespace poolfs {
namespace {

// About 600,000 files.
constexpr uint64_t kMaxMessageSize = uint64_t{64} << 20;
constexpr size_t kConcurrentTreeCount = 8;

// Bounds the memory of all checks in the process. A check whose messages exceed kMaxWholeFileSize
// in total needs one of kLargeCheckCount slots, whose holders wait only for the pool.
class MessageBudget {
 public:
  // Call it before messages of `size` bytes are read.
  void add_size(uint64_t size) {
    static std::atomic<uint64_t> waiter_count;
    static AdmissionQueue large_checks(kLargeCheckCount, waiter_count);
    total_size_ += std::min(size, kMaxMessageSize);
    if (total_size_ > kMaxWholeFileSize && !slot_) slot_ = large_checks.acquire_slot();
  }

 private:
  static constexpr size_t kLargeCheckCount = 2;

  uint64_t total_size_ = 0;
  AdmissionQueue::Slot slot_;
};

// From build/bazel/remote/execution/v2/remote_execution.proto.
enum FieldNumber : protozero::pbf_tag_type {
  kActionResultOutputFiles = 2,
  kActionResultOutputDirectories = 3,
  kActionResultStdoutDigest = 6,
  kActionResultStderrDigest = 8,
  kOutputFileDigest = 2,
  kOutputDirectoryTreeDigest = 3,
  kOutputDirectoryRootDirectoryDigest = 5,
  kTreeRoot = 1,
  kTreeChildren = 2,
  kDirectoryFiles = 1,
  kDirectoryDirectories = 2,
  kFileNodeDigest = 2,
  kDirectoryNodeDigest = 2,
  kDigestHash = 1,
  kDigestSizeBytes = 2,
};

struct Digest {
  auto operator<=>(const Digest&) const = default;

  std::string hash;
  uint64_t size = 0;
};

using FieldPath = std::initializer_list<FieldNumber>;

// Adds each Digest that the nested `fields` lead to. Throws protozero::exception.
void add_digests(protozero::pbf_reader message, std::span<const FieldNumber> fields,
                 std::set<Digest>& digests) {
  using protozero::pbf_wire_type;
  if (!fields.empty()) {
    while (message.next(fields.front(), pbf_wire_type::length_delimited)) {
      add_digests(message.get_message(), fields.subspan(1), digests);
    }
    return;
  }
  Digest digest;
  for (auto copy = message; copy.next(kDigestHash, pbf_wire_type::length_delimited);) {
    digest.hash = copy.get_string();
  }
  while (message.next(kDigestSizeBytes, pbf_wire_type::varint)) digest.size = message.get_uint64();
  // The protocol defines the empty blob as always present.
  if (digest.size > 0 && is_digest(digest.hash)) digests.insert(std::move(digest));
}

// Returns nothing if `message` is no protocol buffer.
std::optional<std::set<Digest>> parse_digests(std::string_view message,
                                              std::initializer_list<FieldPath> paths) {
  std::set<Digest> digests;
  try {
    for (const FieldPath path : paths) add_digests({message.data(), message.size()}, path, digests);
  } catch (const protozero::exception&) {
    return std::nullopt;
  }
  return digests;
}

Result<std::string> read_blob(const CacheRequest& request, const BazelCache& cache,
                              const Digest& digest) {
  if (digest.size > kMaxMessageSize) return make_error(ENOENT);
  const std::string path = cache.format_path(kBlobDirectory, digest.hash);
  const auto read_content = [&](ObjectReader&& blob) -> Result<std::string> {
    if (blob.get_size() != digest.size) return make_error(ENOENT);
    return blob.read_all(request.caller);
  };
  return request.store.check_blob_read(
      request.caller, path, request.store.open_object(request.caller, path).and_then(read_content));
}

Result<std::set<Digest>> read_tree(const CacheRequest& request, const BazelCache& cache,
                                   const Digest& digest) {
  auto files = parse_digests(TRY(read_blob(request, cache, digest)),
                             {{kTreeRoot, kDirectoryFiles, kFileNodeDigest},
                              {kTreeChildren, kDirectoryFiles, kFileNodeDigest}});
  if (!files) return make_error(ENOENT);
  return std::move(*files);
}

// Adds the Directory messages `pending`, and everything below them, to `blobs`.
Result<void> add_directories(const CacheRequest& request, const BazelCache& cache,
                             std::set<Digest> pending, std::set<Digest>& blobs,
                             MessageBudget& budget) {
  std::set<Digest> visited;
  while (!pending.empty()) {
    const auto insertion = visited.insert(pending.extract(pending.begin()));
    if (!insertion.inserted) continue;
    budget.add_size(insertion.position->size);
    const std::string message = TRY(read_blob(request, cache, *insertion.position));
    auto files = parse_digests(message, {{kDirectoryFiles, kFileNodeDigest}});
    auto children = parse_digests(message, {{kDirectoryDirectories, kDirectoryNodeDigest}});
    if (!files || !children) return make_error(ENOENT);
    blobs.merge(*files);
    pending.merge(*children);
  }
  blobs.merge(visited);
  return {};
}

Result<void> use_blobs(const CacheRequest& request, const BazelCache& cache, std::set<Digest> blobs,
                       const std::vector<Digest>& trees, MessageBudget& budget) {
  size_t thread_count = request.store.is_remote() ? kConcurrentTreeCount : 1;
  for (const Digest& tree : trees) {
    budget.add_size(tree.size);
    if (tree.size > kMaxMessageSize / kConcurrentTreeCount) thread_count = 1;
  }
  std::mutex mutex;
  const auto add_tree = [&](size_t index) -> Result<void> {
    std::set<Digest> files = TRY(read_tree(request, cache, trees[index]));
    const std::lock_guard lock(mutex);
    blobs.merge(files);
    blobs.insert(trees[index]);
    return {};
  };
  TRY(run_parallel_tasks(trees.size(), thread_count, add_tree));
  std::vector<std::string> paths;
  paths.reserve(blobs.size());
  for (const Digest& blob : blobs) paths.push_back(cache.format_path(kBlobDirectory, blob.hash));
  const auto sizes = TRY(request.store.record_uses(request.caller, paths));
  if (!std::ranges::equal(sizes, blobs, {}, {}, &Digest::size)) return make_error(ENOENT);
  return {};
}

}  // namespace

Result<void> use_output_blobs(const CacheRequest& request, const BazelCache& cache,
                              ObjectReader& object) {
  if (object.get_size() > kMaxMessageSize) return {};
  MessageBudget budget;
  budget.add_size(object.get_size());
  const std::string message = TRY(object.read_all(request.caller));
  auto blobs = parse_digests(message, {{kActionResultOutputFiles, kOutputFileDigest},
                                       {kActionResultStdoutDigest},
                                       {kActionResultStderrDigest}});
  if (!blobs) return {};
  const auto trees =
      parse_digests(message, {{kActionResultOutputDirectories, kOutputDirectoryTreeDigest}});
  const auto directories = parse_digests(
      message, {{kActionResultOutputDirectories, kOutputDirectoryRootDirectoryDigest}});
  if (!trees || !directories) return {};
  // A client may follow either digest of an output directory that has both.
  auto result = add_directories(request, cache, *directories, *blobs, budget);
  if (result)
    result = use_blobs(request, cache, std::move(*blobs), {trees->begin(), trees->end()}, budget);
  if (result || (result.error().code != ENOENT && result.error().code != EACCES)) return result;
  return make_error(ENOENT, "a blob of this action result is missing, unreadable or damaged");
}

}  // namespace poolfs
