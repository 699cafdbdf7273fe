#pragma once

#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstring>

namespace poolfs {

// A message on a Unix socket: a fixed-size payload, and one descriptor. It uses only system calls,
// so that the library of `poolfs run` can include it.
class DescriptorMessage {
 public:
  // Does not wait.
  template <typename Payload>
  static bool send(int socket, Payload payload, int descriptor) {
    DescriptorMessage message(&payload, sizeof(payload));
    cmsghdr* control = CMSG_FIRSTHDR(&message.header_);
    control->cmsg_len = CMSG_LEN(sizeof(descriptor));
    control->cmsg_level = SOL_SOCKET;
    control->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(control), &descriptor, sizeof(descriptor));
    return syscall(SYS_sendmsg, socket, &message.header_, MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
  }

  // Returns the descriptor, or -1. `flags` are those of recvmsg().
  template <typename Payload>
  static int receive(int socket, Payload& payload, int flags = 0) {
    DescriptorMessage message(&payload, sizeof(payload));
    while (syscall(SYS_recvmsg, socket, &message.header_, flags | MSG_CMSG_CLOEXEC) < 0) {
      if (errno != EINTR) return -1;
    }
    int descriptor = -1;
    if (const cmsghdr* control = CMSG_FIRSTHDR(&message.header_)) {
      std::memcpy(&descriptor, CMSG_DATA(control), sizeof(descriptor));
    }
    return descriptor;
  }

 private:
  DescriptorMessage(void* payload, size_t payload_size) : data_{payload, payload_size} {
    header_.msg_iov = &data_;
    header_.msg_iovlen = 1;
    header_.msg_control = control_.data();
    header_.msg_controllen = control_.size();
  }

  iovec data_;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control_{};
  msghdr header_{};
};

}  // namespace poolfs
