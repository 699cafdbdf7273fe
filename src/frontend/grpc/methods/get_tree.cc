#include <deque>
#include <set>

#include "frontend/grpc/methods/methods.h"

namespace poolfs::rpc {
namespace {

constexpr size_t kMaxPageSize = size_t{1} << 20;

// Visits each distinct Directory message once, in breadth-first order.
class TreeWalk {
 public:
  struct Directory {
    std::string hash;
    std::string message;
  };

  TreeWalk(const Instance& instance, const Digest& root, int64_t function)
      : instance_(instance), function_(function), known_{root}, pending_{root} {}

  // Returns nothing at the end. Omits what is missing or invalid, unless that is the root.
  Result<std::optional<Directory>> read_next_directory() {
    while (!pending_.empty()) {
      const Digest digest = std::move(pending_.front());
      pending_.pop_front();
      Result<std::string> message = read_directory(digest);
      const bool is_root = std::exchange(is_at_root_, false);
      if (message) return Directory{digest.hash, std::move(*message)};
      const int code = message.error().code;
      if (is_root || (code != ENOENT && code != EINVAL)) TRY(message);
    }
    return std::nullopt;
  }

 private:
  Result<std::string> read_directory(const Digest& digest) {
    if (digest.size > kMaxBatchSize)
      return make_error(E2BIG, "the directory {} exceeds {} bytes", digest.hash, kMaxBatchSize);
    std::string message = TRY(instance_.read_blob(digest));
    const MessageReader directory = TRY(MessageReader::parse(message));
    for (const auto node : TRY(directory.list_bytes(kDirectoryDirectories, kMaxDigestCount))) {
      const Digest child = TRY(
          parse_digest(TRY(MessageReader::parse(node)).get_bytes(kDirectoryNodeDigest), function_));
      if (known_.insert(child).second) pending_.push_back(child);
      if (known_.size() > kMaxDigestCount)
        return make_error(E2BIG, "the tree has more than {} directories", kMaxDigestCount);
    }
    return message;
  }

  const Instance& instance_;
  const int64_t function_;
  std::set<Digest> known_;
  std::deque<Digest> pending_;
  bool is_at_root_ = true;
};

}  // namespace

// A page token is the hash of the page's last directory.
Result<std::string> get_tree(Call& call) {
  const MessageReader request = TRY(call.read_request());
  const Instance instance = TRY(call.open_instance(request));
  const int64_t function = request.get_integer(kGetTreeDigestFunction);
  const int64_t max_count = request.get_integer(kGetTreePageSize);
  if (max_count < 0) return make_error(EINVAL, "page_size {} is negative", max_count);
  TreeWalk walk(instance, TRY(parse_digest(request.get_bytes(kGetTreeRootDigest), function)),
                function);
  std::string last_hash;
  while (last_hash != request.get_bytes(kGetTreePageToken)) {
    const auto directory = TRY(walk.read_next_directory());
    if (!directory) return make_error(EINVAL, "page_token names no directory of the tree");
    last_hash = directory->hash;
  }
  MessageWriter page;
  for (int64_t count = 0; const auto directory = TRY(walk.read_next_directory()); ++count) {
    if (count > 0 &&
        (count == max_count || page.get_size() + directory->message.size() > kMaxPageSize)) {
      page.add_bytes(kGetTreeResponseNextPageToken, last_hash);
      TRY(call.write_response(page.take_message()));
      count = 0;
    }
    page.add_bytes(kGetTreeResponseDirectories, directory->message);
    last_hash = directory->hash;
  }
  return page.take_message();
}

}  // namespace poolfs::rpc
