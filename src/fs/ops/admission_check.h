// Makes Caller::check_admission hold at the commit of a change of a path.
//
// Invariant: an attempt commits only if the check has succeeded after the load of the version of
// the path's first directory that the commit requires. So once a store of that directory has ended,
// no change commits whose check would have failed when that store began.
#pragma once

#include "fs/directory/path_guards.h"

namespace poolfs {

class AdmissionCheck {
 public:
  explicit AdmissionCheck(const Caller& caller) : caller_(caller) {}

  // The last step of each attempt. It does not wait, since the attempt holds a writer, which the
  // thread that it would wait for may need.
  Result<void> check_attempt(const PathDirectories& path) {
    if (!caller_.check_admission) return {};
    Result<void> result = caller_.check_admission(/*may_wait=*/false);
    if (result || result.error().code != EWOULDBLOCK) return result;
    if (path.front() == confirmed_directory_) return {};
    unconfirmed_directory_ = path.front();
    return result;
  }

  // Calls `run_operation` again after each check that had to wait.
  auto repeat_operation(const auto& run_operation) -> decltype(run_operation()) {
    while (true) {
      auto result = run_operation();
      if (result || result.error().code != EWOULDBLOCK || !unconfirmed_directory_) return result;
      TRY(caller_.check_admission(/*may_wait=*/true));
      confirmed_directory_ = std::exchange(unconfirmed_directory_, std::nullopt);
    }
  }

 private:
  const Caller& caller_;
  std::optional<PathDirectory> unconfirmed_directory_;
  std::optional<PathDirectory> confirmed_directory_;
};

}  // namespace poolfs
