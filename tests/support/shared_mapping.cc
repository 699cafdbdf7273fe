#include "support/shared_mapping.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <csetjmp>
#include <csignal>

namespace poolfs::test {

bool try_access(const std::function<void()>& access) {
  static sigjmp_buf recovery_point;
  struct sigaction action {};
  struct sigaction previous_action {};
  action.sa_handler = [](int) { siglongjmp(recovery_point, 1); };
  sigaction(SIGBUS, &action, &previous_action);
  volatile bool has_succeeded = false;
  if (sigsetjmp(recovery_point, 1) == 0) {
    access();
    has_succeeded = true;
  }
  sigaction(SIGBUS, &previous_action, nullptr);
  return has_succeeded;
}

bool check_shared_mapping_support(const Path& mount) {
  if (is_kernel_at_least(6, 6)) return true;
  const FileDescriptor file = open_file(mount / "mapping-probe", O_RDWR | O_CREAT);
  write_all(file, "content");
  EXPECT_EQ(mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0), MAP_FAILED);
  EXPECT_EQ(errno, ENODEV);
  return false;
}

int SharedMapping::try_store(size_t offset, char value) const {
  return try_access([&] { static_cast<volatile char*>(get_data())[offset] = value; }) ? 0 : SIGBUS;
}

void SharedMapping::store_byte(size_t offset, char value) const {
  if (try_store(offset, value) == 0) return;
  throw std::runtime_error(fmt::format("the store at offset {} raised SIGBUS", offset));
}

char SharedMapping::load_byte(size_t offset) const {
  char value = 0;
  if (try_access([&] { value = static_cast<volatile char*>(get_data())[offset]; })) return value;
  throw std::runtime_error(fmt::format("the load at offset {} raised SIGBUS", offset));
}

int SharedMapping::try_sync() const {
  return get_call_errno(msync(get_data(), get_content().size(), MS_SYNC));
}

}  // namespace poolfs::test
