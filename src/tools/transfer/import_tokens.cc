#include "tools/transfer/import_tokens.h"

#include "common/token_file_attributes.h"
#include "frontend/access/token_file.h"

namespace poolfs {

Result<bool> is_token_table(FileSystem& file_system, std::string_view path) {
  return get_entry_name(path) == kTokenFileName && get_entry_parent(path) == kRootEntryPath &&
         TRY(load_token_file_version(file_system)) != TokenFileVersion{};
}

Result<void> import_tokens(FileSystem& file_system, ImportDirectories& directories,
                           const ArchiveEntry& entry) {
  const std::span<const std::byte> bytes = entry.content.get_bytes();
  const Result<TokenTable> table =
      has_token_file_attributes(entry.attributes.mode, entry.attributes.uid)
          ? TokenTable::parse({reinterpret_cast<const char*>(bytes.data()), bytes.size()})
          : make_error(EINVAL, "it is no token table, and this pool has one");
  const Result<TokenMerge> merge =
      table.and_then(std::bind_front(merge_tokens, std::ref(file_system)));
  if (!merge) {
    if (table && !is_corruption(merge)) return tl::make_unexpected(merge.error());
    directories.add_omission(
        fmt::format("{}/{}: {}", kRootEntryPath, kTokenFileName, describe_error(merge.error())));
    return {};
  }
  for (const std::string& name : merge->revoked_names)
    directories.add_notice(fmt::format("revoked the token {:?}, as the stream has", name));
  for (const std::string& name : merge->added_names)
    directories.add_notice(fmt::format("added the token {:?}", name));
  for (const std::string& name : merge->conflicting_names)
    directories.add_omission(
        fmt::format("the token {:?}: this pool has another of that name", name));
  return merge->revoked_names.empty() ? Result<void>() : wait_for_listeners(file_system);
}

}  // namespace poolfs
