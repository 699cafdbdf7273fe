#include "support/paths.h"

#include <cerrno>
#include <cstdlib>
#include <string>
#include <system_error>

namespace poolfs {
namespace {

// Copies the daemons' logs and a fault test's history. Other entries are not examined, since they
// can be mounts of a stopped daemon. run-isolated discards the copies if the test passes.
void copy_evidence(const std::filesystem::path& directory) {
  const char* evidence_directory = std::getenv("TEST_EVIDENCE_DIRECTORY");
  if (evidence_directory == nullptr) return;
  const std::filesystem::path output_directory = evidence_directory / directory.filename();
  std::error_code ignored_error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, ignored_error)) {
    const std::filesystem::path name = entry.path().filename();
    if (name.extension() == ".log" || name.extension() == ".events" || name == "parameters.json") {
      std::filesystem::create_directory(output_directory, ignored_error);
      std::filesystem::copy_file(entry.path(), output_directory / name, ignored_error);
    }
  }
}

}  // namespace

std::filesystem::path get_poolfs_binary() {
  const char* binary = std::getenv("POOLFS_BINARY");
  return binary != nullptr ? binary : POOLFS_BINARY_DIRECTORY "/poolfs";
}

std::filesystem::path get_source_directory() { return POOLFS_SOURCE_DIRECTORY; }

TemporaryDirectory::TemporaryDirectory() {
  std::string name = "/dev/shm/poolfs-test-XXXXXX";
  if (mkdtemp(name.data()) == nullptr) {
    throw std::system_error(errno, std::generic_category(), "mkdtemp " + name);
  }
  path_ = name;
  // Tests also run as other users.
  using std::filesystem::perms;
  std::filesystem::permissions(path_, perms::all & ~(perms::group_write | perms::others_write));
}

TemporaryDirectory::~TemporaryDirectory() {
  copy_evidence(path_);
  std::error_code ignored_error;
  std::filesystem::remove_all(path_, ignored_error);
}

}  // namespace poolfs
