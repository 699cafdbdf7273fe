#include "test_client.h"

namespace poolfs::test {
namespace {

int64_t require_success(int64_t result, std::string_view context) {
  if (result >= 0) return result;
  throw std::runtime_error(
      fmt::format("{}: {}", context, result == kFallback ? "declined" : get_errno_name(-result)));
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

run::CallCounts get_call_counts(const Path& mount) {
  return REQUIRE(run::get_call_counts(open_file(mount, O_RDONLY).get()));
}

TestClient::TestClient(const Path& directory) : directory_(directory) {
  connect(test::open_file(directory, O_PATH).get(), 0);
}

int TestClient::try_stat(run::Path path) {
  struct stat status {};
  return get_status(path, true, status);
}

int TestClient::try_open(run::Path path) {
  Handle handle;
  const int result = open_file(path, true, handle);
  if (result == 0) close_file(handle);
  return result;
}

bool TestClient::request_reopen(Handle& handle, const Path& directory) {
  const auto name = make_control_name(run::ControlKind::kReopen, prepare_reopen(handle).value());
  return test::try_stat(directory / name.data()) == run::kAcceptedErrno;
}

Handle TestClient::open_handle(std::string_view path) {
  Handle handle;
  require_success(open_file(from_root(path), true, handle), path);
  return handle;
}

std::string TestClient::read_text(Handle& handle, size_t max_size) {
  std::string text(max_size, '\0');
  text.resize(
      require_success(read_file(handle, 0, std::as_writable_bytes(std::span(text))), "read"));
  return text;
}

void TestClient::publish_object(const std::string& path, std::string_view content) const {
  const Path temporary_path = directory_ / fmt::format("{}.tmp{}", path, gettid());
  write_file(temporary_path, content);
  std::filesystem::rename(temporary_path, directory_ / path);
}

std::optional<std::string> TestClient::fetch_object(std::string_view path) {
  Handle handle;
  const int result = open_file(from_root(path), true, handle);
  if (result == -ENOENT) return std::nullopt;
  require_success(result, path);
  std::string content = read_text(handle);
  close_file(handle);
  return content;
}

}  // namespace poolfs::test
