#include "test_client.h"

namespace poolfs::test {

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

void TestClient::publish_object(const std::string& path, std::string_view content) const {
  const Path temporary_path = directory_ / fmt::format("{}.tmp{}", path, gettid());
  write_file(temporary_path, content);
  std::filesystem::rename(temporary_path, directory_ / path);
}

std::optional<off_t> TestClient::get_size(std::string_view path) {
  struct stat status {};
  int result = kFallback;
  // The file counts as open until its RELEASE, for which close() does not wait.
  std::ignore =
      wait_until([&] { return (result = get_status(from_root(path), true, status)) != kFallback; });
  if (result == -ENOENT) return std::nullopt;
  if (result != 0) throw std::runtime_error(fmt::format("stat of {} was declined", path));
  return status.st_size;
}

}  // namespace poolfs::test
