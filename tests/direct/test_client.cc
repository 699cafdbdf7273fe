#include "test_client.h"

namespace poolfs::test {
namespace {

int64_t require_success(int64_t result, std::string_view context) {
  if (result >= 0) return result;
  throw std::runtime_error(
      fmt::format("{}: {}", context, result == kDeclined ? "declined" : get_errno_name(-result)));
}

}  // namespace

uint64_t get_node_id(const Path& path) {
  // handle_bytes, handle_type, the high and the low half of the node ID, and the generation.
  std::array<uint32_t, 5> words{3 * sizeof(uint32_t)};
  int mount_id = 0;
  check_call(name_to_handle_at(AT_FDCWD, path.c_str(), reinterpret_cast<file_handle*>(words.data()),
                               &mount_id, 0),
             path);
  return uint64_t{words[2]} << 32 | words[3];
}

direct::CallCounts get_call_counts(const Path& mount) {
  return REQUIRE(direct::get_call_counts(open_file(mount, O_RDONLY).get()));
}

TestClient::TestClient(const Path& directory) : directory_(test::open_file(directory, O_PATH)) {
  connect(directory_.get(), 0);
}

int TestClient::try_stat(direct::Path path) {
  struct stat status {};
  return get_status(path, true, status);
}

int TestClient::try_open(direct::Path path, int flags) {
  Handle handle;
  const int result = open_file(path, flags, 0644, handle);
  if (result == 0) close_file(handle);
  return result;
}

Handle TestClient::open_handle(std::string_view path, int flags, mode_t mode) {
  Handle handle;
  require_success(open_file(from_root(path), flags, mode, handle), path);
  return handle;
}

void TestClient::write_text(Handle& handle, std::string_view text, uint64_t offset) {
  const long size = write_file(handle, offset, std::as_bytes(std::span(text)));
  if (require_success(size, "write") != std::ssize(text)) throw std::runtime_error("short write");
}

std::string TestClient::read_text(Handle& handle, size_t max_size) {
  std::string text(max_size, '\0');
  text.resize(
      require_success(read_file(handle, 0, std::as_writable_bytes(std::span(text))), "read"));
  return text;
}

FileDescriptor TestClient::reopen_handle(Handle& handle, int flags) {
  FileDescriptor file(require_success(reopen_file(handle, directory_.get(), flags), "reopen"));
  close_file(handle);
  return file;
}

void TestClient::publish_object(const std::string& path, std::string_view content) {
  const std::string temporary_path = fmt::format("{}.tmp{}", path, gettid());
  Handle handle = open_handle(temporary_path, O_WRONLY | O_CREAT | O_EXCL);
  write_text(handle, content);
  close_file(handle);
  require_success(rename_file(from_root(temporary_path), from_root(path), 0), "rename");
}

std::optional<std::string> TestClient::fetch_object(std::string_view path) {
  Handle handle;
  const int result = open_file(from_root(path), O_RDONLY, 0, handle);
  if (result == -ENOENT) return std::nullopt;
  require_success(result, path);
  std::string content = read_text(handle);
  require_success(set_times(handle, nullptr), "futimens");
  close_file(handle);
  return content;
}

}  // namespace poolfs::test
