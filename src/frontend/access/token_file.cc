#include "frontend/access/token_file.h"

#include <fcntl.h>

#include "common/thread/interruptible_sleep.h"
#include "common/token_file_attributes.h"
#include "fs/mount_support.h"

namespace poolfs {
namespace {

// `file` is empty if the pool has no token table.
struct TokenFile {
  std::optional<File> file{};
  uint64_t size = 0;
  TokenTable table{};
};

// Returns nothing for a file that a user other than root may have put there.
Result<std::optional<Attributes>> find_token_file(FileSystem& file_system, const Caller& caller) {
  const Result<Attributes> attributes = file_system.lookup(caller, kRootInode, kTokenFileName);
  if (!attributes && attributes.error().code == ENOENT) return std::nullopt;
  if (!attributes) return tl::make_unexpected(attributes.error());
  if (!has_token_file_attributes(attributes->mode, attributes->uid)) return std::nullopt;
  return *attributes;
}

Result<TokenFile> read_token_file(FileSystem& file_system, const Caller& caller, int flags) {
  const std::optional<Attributes> attributes = TRY(find_token_file(file_system, caller));
  if (!attributes) return TokenFile{};
  File file = TRY(file_system.open(caller, attributes->inode, flags | O_NOATIME));
  std::string text(file.get_initial_attributes().size, '\0');
  text.resize(TRY(file.read(caller, 0, std::as_writable_bytes(std::span(text)))));
  return TokenFile{std::move(file), text.size(), TRY(TokenTable::parse(text))};
}

// Succeeds if another call has created it. FileSystem::publish_file() would make the file immutable
// if the root of the pool is a cache tree.
Result<void> create_token_file(FileSystem& file_system) {
  const Result<File> file = file_system.open_at({}, kRootInode, kTokenFileName,
                                                O_WRONLY | O_CREAT | O_EXCL, kTokenFileMode);
  if (!file && file.error().code != EEXIST) return tl::make_unexpected(file.error());
  if (TRY(find_token_file(file_system, {}))) return {};
  return make_error(EEXIST,
                    "/{} exists, but is no token table, which is a file of root with mode {:o}; "
                    "restore its owner and mode, or remove it",
                    kTokenFileName, kTokenFileMode);
}

// Reserves the blocks for `length` further bytes, and for the revocation of each token in `table`.
Result<void> reserve_space(File& file, uint64_t size, const TokenTable& table, uint64_t length) {
  for (const auto& [id, token] : table.get_tokens()) {
    if (!token.is_revoked) length += TokenTable::format_revocation_line(token.name).size();
  }
  // The file keeps its spare blocks, which an append to a written block needs, only while it has an
  // unwritten block.
  return file.allocate({}, FALLOC_FL_KEEP_SIZE, size, length + kBlockSize);
}

// The append commits only if the file still has the size that `format_change` has seen. `new_name`
// is empty unless the change creates a token.
Result<void> append_change(FileSystem& file_system, std::string_view new_name,
                           const auto& format_change) {
  while (true) {
    auto [file, size, table] = TRY(read_token_file(file_system, {}, O_RDWR));
    const std::string text = TRY(format_change(table));
    if (text.empty()) return {};
    if (text.size() > kMaxAtomicWriteSize)
      return make_error(E2BIG, "a token's trees exceed {} bytes", kMaxAtomicWriteSize);
    if (!file) {
      TRY(create_token_file(file_system));
      continue;
    }
    if (!new_name.empty()) {
      TRY(reserve_space(*file, size, table,
                        text.size() + TokenTable::format_revocation_line(new_name).size()));
    }
    const Result<size_t> result = file->append({}, std::as_bytes(std::span(text)), size);
    if (!has_error_kind(result, ErrorKind::kPreconditionFailed)) return result.map([](size_t) {});
  }
}

Result<std::string> format_revocation(const TokenTable& table, std::string_view name) {
  std::string text = TRY(table.format_revocation(name));
  // A second revocation would take the space that is reserved for another.
  return table.get_tokens().at(compute_token_id(name)).is_revoked ? "" : text;
}

}  // namespace

Result<TokenFileVersion> load_token_file_version(FileSystem& file_system,
                                                 const std::stop_token& stop_token) {
  const auto attributes = TRY(find_token_file(file_system, {.stop_token = stop_token}));
  // The first creation of a token leaves an empty file if it fails.
  if (!attributes || attributes->size == 0) return TokenFileVersion{};
  return TokenFileVersion{attributes->inode, attributes->content_version};
}

Result<TokenTable> load_token_table(FileSystem& file_system, const std::stop_token& stop_token) {
  return TRY(read_token_file(file_system, {.stop_token = stop_token}, O_RDONLY)).table;
}

Result<std::string> find_token_name(FileSystem& file_system, uint32_t token_id,
                                    const std::stop_token& stop_token) {
  const TokenTable table = TRY(load_token_table(file_system, stop_token));
  const auto token = table.get_tokens().find(token_id);
  return token == table.get_tokens().end() ? "" : token->second.name;
}

Result<std::string> create_token(FileSystem& file_system, AccessToken token) {
  std::string secret = generate_token_secret();
  token.hash = compute_token_hash(secret);
  token.creation_time = file_system.get_time();
  TRY(append_change(file_system, token.name,
                    [&](const TokenTable& table) { return table.format_creation(token); }));
  return secret;
}

Result<TokenMerge> merge_tokens(FileSystem& file_system, const TokenTable& other) {
  TokenMerge merge;
  TRY(append_change(file_system, {}, [&](const TokenTable& table) -> Result<std::string> {
    merge = TRY(table.format_merge(other));
    return merge.text;
  }));
  return merge;
}

Result<void> reserve_revocation_space(FileSystem& file_system) {
  auto [file, size, table] = TRY(read_token_file(file_system, {}, O_RDWR));
  return file ? reserve_space(*file, size, table, 0) : Result<void>();
}

Result<void> revoke_token(FileSystem& file_system, std::string_view name) {
  return append_change(file_system, {},
                       [&](const TokenTable& table) { return format_revocation(table, name); });
}

Result<void> wait_for_listeners(FileSystem& file_system, const std::stop_token& stop_token) {
  if (!sleep_unless_stopped(kMaxTokenTableAge, stop_token)) return make_error(EINTR);
  return MountSupport::repeat_admission_checks(file_system, {.stop_token = stop_token});
}

Result<void> serve_revocation_request(FileSystem& file_system, const std::stop_token& stop_token) {
  const auto revoke = [&](uint64_t name_hash, Timestamp max_creation_time) -> Result<bool> {
    bool is_found = false;
    TRY(append_change(file_system, {}, [&](const TokenTable& table) -> Result<std::string> {
      for (const auto& [id, token] : table.get_tokens()) {
        if (hash_token_name(token.name) != name_hash) continue;
        if (token.creation_time > max_creation_time) return make_error(ESTALE);
        is_found = true;
        return format_revocation(table, token.name);
      }
      return "";
    }));
    if (is_found) TRY(wait_for_listeners(file_system, stop_token));
    return is_found;
  };
  return MountSupport::answer_revocation_request(file_system, {.stop_token = stop_token}, revoke);
}

}  // namespace poolfs
