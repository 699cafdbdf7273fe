#include "support/test_host.h"

#include <algorithm>

namespace poolfs::test {

TestHost::TestHost(std::shared_ptr<FileSystem> file_system, Caller caller)
    : file_system_(std::move(file_system)), caller_(std::move(caller)) {}

TestHost TestHost::switch_user(uint32_t uid, uint32_t gid, std::vector<uint32_t> groups) const {
  Caller caller{.uid = uid, .gid = gid, .get_protection_level = caller_.get_protection_level};
  caller.has_supplementary_group = [groups = std::move(groups)](uint32_t group) {
    return std::find(groups.begin(), groups.end(), group) != groups.end();
  };
  return TestHost(file_system_, std::move(caller));
}

TestHost TestHost::use_protections(int (*get_protection_level)(Protection)) const {
  TestHost host = *this;
  host.caller_.get_protection_level = get_protection_level;
  return host;
}

Result<TestHost::ParentAndName> TestHost::resolve_parent(std::string_view path) const {
  const size_t separator = path.rfind('/');
  if (separator == std::string_view::npos) return ParentAndName{kRootInode, path};
  return ParentAndName{TRY(find_inode(path.substr(0, separator))), path.substr(separator + 1)};
}

Result<InodeNumber> TestHost::find_inode(std::string_view path) const {
  return TRY(file_system_->lookup_path(caller_, path)).inode;
}

Result<Attributes> TestHost::get_attributes(std::string_view path) const {
  return file_system_->get_attributes(caller_, TRY(find_inode(path)));
}

Result<Attributes> TestHost::set_attributes(std::string_view path,
                                            const AttributeUpdate& update) const {
  return file_system_->set_attributes(caller_, TRY(find_inode(path)), update);
}

Result<void> TestHost::check_access(std::string_view path, int mask) const {
  return file_system_->check_access(caller_, TRY(find_inode(path)), mask);
}

Result<File> TestHost::open(std::string_view path, int flags, uint32_t mode) const {
  const auto [parent, name] = TRY(resolve_parent(path));
  return file_system_->open_at(caller_, parent, name, flags, mode);
}

Result<Attributes> TestHost::make_directory(std::string_view path, uint32_t mode) const {
  const auto [parent, name] = TRY(resolve_parent(path));
  return file_system_->make_directory(caller_, parent, name, mode);
}

Result<Attributes> TestHost::make_node(std::string_view path, uint32_t mode,
                                       uint64_t device) const {
  const auto [parent, name] = TRY(resolve_parent(path));
  return file_system_->make_node(caller_, parent, name, mode, device);
}

Result<Attributes> TestHost::make_symlink(std::string_view path, std::string_view target) const {
  const auto [parent, name] = TRY(resolve_parent(path));
  return file_system_->make_symlink(caller_, parent, name, target);
}

Result<std::string> TestHost::read_symlink(std::string_view path) const {
  return file_system_->read_symlink(caller_, TRY(find_inode(path)));
}

Result<Attributes> TestHost::link(std::string_view source_path,
                                  std::string_view target_path) const {
  const InodeNumber inode = TRY(find_inode(source_path));
  const auto [parent, name] = TRY(resolve_parent(target_path));
  return file_system_->link(caller_, inode, parent, name);
}

Result<void> TestHost::unlink(std::string_view path) const {
  const auto [parent, name] = TRY(resolve_parent(path));
  return file_system_->unlink(caller_, parent, name);
}

Result<void> TestHost::remove_directory(std::string_view path) const {
  const auto [parent, name] = TRY(resolve_parent(path));
  return file_system_->remove_directory(caller_, parent, name);
}

Result<void> TestHost::rename(std::string_view source_path, std::string_view target_path,
                              RenameMode mode) const {
  const ParentAndName source = TRY(resolve_parent(source_path));
  const ParentAndName target = TRY(resolve_parent(target_path));
  return file_system_->rename(caller_, source.parent, source.name, target.parent, target.name,
                              mode);
}

Result<void> TestHost::create_cache_tree(std::string_view path,
                                         const CacheTreeOptions& options) const {
  if (!find_inode(path)) TRY(make_directory(path));
  return file_system_->create_cache_tree(caller_, TRY(find_inode(path)), options);
}

Result<void> TestHost::pin_directory(std::string_view path) const {
  return file_system_->pin_directory(caller_, TRY(find_inode(path)));
}

Result<std::vector<std::string>> TestHost::list_names(std::string_view path) const {
  const InodeNumber directory = TRY(find_inode(path));
  Listing listing = TRY(file_system_->list_directory(caller_, directory));
  std::vector<std::string> names;
  names.reserve(listing.entries.size());
  for (DirectoryEntry& entry : listing.entries) names.push_back(std::move(entry.name));
  std::sort(names.begin(), names.end());
  return names;
}

Result<void> TestHost::write_file(std::string_view path, std::string_view content,
                                  uint32_t mode) const {
  File file = TRY(open(path, O_WRONLY | O_CREAT | O_TRUNC, mode));
  if (TRY(write_string(file, 0, content, caller_)) != content.size()) return make_error(ENOSPC);
  return {};
}

Result<std::string> TestHost::read_file(std::string_view path) const {
  File file = TRY(open(path, O_RDONLY));
  return read_to_end(file);
}

Result<void> TestHost::clear_directory(std::string_view path) const {
  const InodeNumber directory = TRY(find_inode(path));
  const Listing listing = TRY(file_system_->list_directory(caller_, directory));
  for (const DirectoryEntry& entry : listing.entries) {
    if (S_ISDIR(entry.type)) {
      TRY(clear_directory(fmt::format("{}/{}", path, entry.name)));
      TRY(file_system_->remove_directory(caller_, directory, entry.name));
    } else {
      TRY(file_system_->unlink(caller_, directory, entry.name));
    }
  }
  return {};
}

Result<size_t> write_string(File& file, uint64_t offset, std::string_view data,
                            const Caller& caller) {
  return file.write(caller, offset, std::as_bytes(std::span(data)));
}

Result<size_t> append_string(File& file, std::string_view data, const Caller& caller) {
  return file.append(caller, std::as_bytes(std::span(data)));
}

Result<std::string> read_string(File& file, uint64_t offset, size_t length) {
  // A nonzero fill shows a read that skips a hole instead of zeroing it.
  std::string buffer(length, '\xAA');
  buffer.resize(TRY(file.read({}, offset, std::as_writable_bytes(std::span(buffer)))));
  return buffer;
}

Result<std::string> read_to_end(File& file) {
  std::string content;
  for (size_t length = file.get_initial_attributes().size + 1;; length = kMaxAtomicWriteSize) {
    const std::string part = TRY(read_string(file, content.size(), length));
    content += part;
    if (part.size() < length) return content;
  }
}

}  // namespace poolfs::test
