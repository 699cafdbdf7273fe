// The daemon knows only the user and the groups of a process. If the kernel would consider anything
// else, the process must use the mount.
#pragma once

#include <sys/types.h>

namespace poolfs::preload {

// False with a seccomp filter, and with no_new_privs, which an unprivileged Landlock domain needs.
bool is_thread_unrestricted();

// Checks the IDs, the capabilities, the tracer, the signals, the user namespace, the security label
// and the version of libc. Also loads process_umask.
bool has_plain_credentials();

// Root can enter a Landlock domain without no_new_privs, and then cannot inspect a process outside.
bool is_root_isolated_from(pid_t daemon_pid);

}  // namespace poolfs::preload
