// What the paths of a thread's system call show about one of its lookups. The results are false if
// the daemon cannot tell.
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
// True for the LOOKUP of a last name of a rename whose paths name different parents.
bool is_thread_renaming_across_directories(uint32_t thread_id, std::string_view name);

}  // namespace poolfs
