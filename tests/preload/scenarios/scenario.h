// A scenario prints the result of each call. The tests compare that with and without `poolfs run`.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <functional>
#include <string>

namespace poolfs::scenario {

// The absolute path of `name` in the scenario's empty directory. It stays valid.
const char* get_path(const std::string& name);

// Prints `result`, or errno if it is negative, and returns it.
long print_result(const char* expression, long result);
#define PRINT(...) ::poolfs::scenario::print_result(#__VA_ARGS__, (long)(__VA_ARGS__))

// Prints the next bytes of `fd`, its offset, flags and attributes.
void print_descriptor(int fd);
// Prints the target of /proc/self/fd/`fd`.
void print_descriptor_path(int fd);
void print_status(const struct stat& status);
// Opens a missing file, which the library serves. Then creates `name` with the content
// "0123456789", and returns an O_RDONLY descriptor at offset 2.
int create_sample(const char* name = "sample", int extra_flags = 0);
// Prints the wait status.
void wait_for_child(pid_t pid);
void run_in_child(const std::function<void()>& body);
// A system call that bypasses libc.
long call_inline(long number, long first = 0, long second = 0, long third = 0, long fourth = 0);

bool add_scenario(const char* name, void (*body)()) noexcept;
#define SCENARIO(name)                                                \
  void run_##name();                                                  \
  const bool kHas##name = add_scenario(#name, run_##name); /*NOLINT*/ \
  void run_##name()

}  // namespace poolfs::scenario
