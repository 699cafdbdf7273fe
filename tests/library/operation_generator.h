// Random operations that fit the current content of a directory tree.
#pragma once

#include <filesystem>

#include "library/operation.h"

namespace poolfs::test {

enum class Workload {
  kLibraryCalls,  // Only the kinds that a TestHost supports.
  kSystemCalls,   // Every kind, on a whole tree.
  kSharedFiles,   // Mostly reads and writes, on so few files that hosts have the same ones open.
};

// The same `seed` and tree give the same operation. Most paths exist or have an existing parent,
// and no path requires following a symbolic link.
Operation generate_operation(uint64_t seed, const std::filesystem::path& tree, Workload workload);

std::string describe_operation(const Operation& operation);

}  // namespace poolfs::test
