#include "frontend/access/token_file.h"

#include <fcntl.h>

#include "common/token_file_attributes.h"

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

// Fails with ErrorKind::kPreconditionFailed if another call has created the file meanwhile.
Result<void> create_token_file(FileSystem& file_system, std::span<const std::byte> content) {
  const auto result = file_system.publish_file({}, kRootInode, kTokenFileName, kTokenFileMode,
                                               content, {.allows_existing = false});
  if ((has_error_kind(result, ErrorKind::kPreconditionFailed) ||
       (!result && result.error().code == EISDIR)) &&
      !TRY(find_token_file(file_system, {}))) {
    return make_error(EEXIST,
                      "/{} exists, but is no token table, which is a file of root with mode {:o}; "
                      "remove it",
                      kTokenFileName, kTokenFileMode);
  }
  return result.map([](InodeNumber) {});
}

// The append commits only if the file still has the size that `format_change` has seen.
Result<void> append_change(FileSystem& file_system, const auto& format_change) {
  while (true) {
    auto [file, size, table] = TRY(read_token_file(file_system, {}, O_RDWR));
    const std::string text = TRY(format_change(table));
    if (text.size() > kMaxAtomicWriteSize)
      return make_error(E2BIG, "a token's trees exceed {} bytes", kMaxAtomicWriteSize);
    const auto bytes = std::as_bytes(std::span(text));
    Result<void> result = file ? file->append({}, bytes, size).map([](size_t) {})
                               : create_token_file(file_system, bytes);
    if (!has_error_kind(result, ErrorKind::kPreconditionFailed)) return result;
  }
}

}  // namespace

Result<TokenFileVersion> load_token_file_version(FileSystem& file_system,
                                                 const std::stop_token& stop_token) {
  const auto attributes = TRY(find_token_file(file_system, {.stop_token = stop_token}));
  if (!attributes) return TokenFileVersion{};
  return TokenFileVersion{attributes->inode, attributes->content_version};
}

Result<TokenTable> load_token_table(FileSystem& file_system, const std::stop_token& stop_token) {
  return TRY(read_token_file(file_system, {.stop_token = stop_token}, O_RDONLY)).table;
}

Result<std::string> create_token(FileSystem& file_system, AccessToken token) {
  std::string secret = generate_token_secret();
  token.hash = compute_token_hash(secret);
  token.creation_time = file_system.get_time();
  TRY(append_change(file_system,
                    [&](const TokenTable& table) { return table.format_creation(token); }));
  return secret;
}

Result<void> revoke_token(FileSystem& file_system, std::string_view name) {
  return append_change(file_system,
                       [&](const TokenTable& table) { return table.format_revocation(name); });
}

}  // namespace poolfs
