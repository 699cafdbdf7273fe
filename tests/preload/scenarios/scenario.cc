// preload_scenario NAME DIRECTORY
#include "preload/scenarios/scenario.h"

#include <sys/wait.h>

#include <cstring>
#include <filesystem>
#include <map>
#include <mutex>
#include <set>

namespace poolfs::scenario {
namespace {

const char* directory = nullptr;

std::map<std::string, void (*)()>& get_scenarios() {
  static std::map<std::string, void (*)()> scenarios;
  return scenarios;
}

}  // namespace

const char* get_path(const std::string& name) {
  static std::mutex mutex;
  static std::set<std::string> paths;
  const std::lock_guard lock(mutex);
  return paths.insert(directory + ("/" + name)).first->c_str();
}

long print_result(const char* expression, long result) {
  printf("%s = %s\n", expression,
         result < 0 ? strerrorname_np(errno) : std::to_string(result).c_str());
  return result;
}

void print_status(const struct stat& status) {
  printf("device %lx, mode %o, links %lu, owner %u:%u, size %ld, blocks %ld of %ld\n",
         status.st_dev, status.st_mode, status.st_nlink, status.st_uid, status.st_gid,
         status.st_size, status.st_blocks, status.st_blksize);
}

void print_descriptor(int fd) {
  char bytes[4] = {};
  PRINT(read(fd, bytes, 3));
  puts(bytes);
  PRINT(lseek(fd, 0, SEEK_CUR));
  PRINT(fcntl(fd, F_GETFL));
  PRINT(fcntl(fd, F_GETFD));
  if (struct stat status{}; PRINT(fstat(fd, &status)) == 0) print_status(status);
}

void print_descriptor_path(int fd) {
  puts(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd)).c_str());
}

int create_sample(const char* name, int extra_flags) {
  PRINT(open(get_path("missing"), O_RDONLY));
  const int output_fd = PRINT(creat(get_path(name), 0666));
  PRINT(write(output_fd, "0123456789", 10));
  close(output_fd);
  const int fd = PRINT(open(get_path(name), O_RDONLY | extra_flags));
  PRINT(lseek(fd, 2, SEEK_SET));
  return fd;
}

void wait_for_child(pid_t pid) {
  int status = 0;
  waitpid(pid, &status, 0);
  PRINT(status & ~WCOREFLAG);
}

void run_in_child(const std::function<void()>& body) {
  const pid_t pid = fork();
  if (pid != 0) return wait_for_child(pid);
  body();
  _exit(0);
}

bool add_scenario(const char* name, void (*body)()) noexcept {
  return get_scenarios().emplace(name, body).second;
}

long call_inline(long number, long first, long second, long third, long fourth) {
  register long fourth_register asm("r10") = fourth;
  asm volatile("syscall"
               : "+a"(number)
               : "D"(first), "S"(second), "d"(third), "r"(fourth_register)
               : "rcx", "r11", "memory");
  if (number < 0) errno = -number;
  return number;
}

}  // namespace poolfs::scenario

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  setvbuf(stdout, nullptr, _IONBF, 0);
  poolfs::scenario::directory = arguments[2];
  poolfs::scenario::get_scenarios().at(arguments[1])();
}
