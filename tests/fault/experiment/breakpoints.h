#pragma once

#include <sys/types.h>

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "common/os/file_descriptor.h"

namespace poolfs::fault {

struct Mapping {
  uint64_t begin = 0;
  uint64_t end = 0;
  bool is_executable = false;
};

// Throws if process `pid` does not map `file`.
std::vector<Mapping> find_mappings(pid_t pid, const std::string& file);

// A breakpoint on every LOCK CMPXCHG16B in the program of a traced process. Single-stepping to each
// CAS instead takes seconds for one rename. Destruction removes the breakpoints.
class CasBreakpoints {
 public:
  explicit CasBreakpoints(pid_t pid);
  CasBreakpoints(const CasBreakpoints&) = delete;
  CasBreakpoints& operator=(const CasBreakpoints&) = delete;
  ~CasBreakpoints();

  bool contains(uint64_t address) const { return addresses_.contains(address); }
  void set_enabled(uint64_t address, bool is_enabled) const;

 private:
  FileDescriptor memory_;
  std::set<uint64_t> addresses_;
};

}  // namespace poolfs::fault
