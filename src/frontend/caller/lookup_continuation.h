// Whether a system call goes on after one of its lookups. A LOOKUP that cannot read the pool may
// confirm a directory only then, since a later request must fail the call.
#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

namespace poolfs {

// True only if the thread's call is certain to send another request after the kernel has found the
// directory `name`, or to continue in a mount on that directory. `is_known_directory` tells whether
// the kernel has a directory with a given name in the same parent.
bool is_further_request_certain(uint32_t thread_id, std::string_view name,
                                const std::function<bool(std::string_view)>& is_known_directory);

}  // namespace poolfs
