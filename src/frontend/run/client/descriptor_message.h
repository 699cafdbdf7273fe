#pragma once

#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "frontend/run/client/control_name.h"

namespace poolfs::run {

// A message of the daemon on a session's socket: the session's token, and one descriptor.
class DescriptorMessage {
 public:
  static bool send(int socket, Token token, int descriptor) {
    DescriptorMessage message(token);
    cmsghdr* control = CMSG_FIRSTHDR(&message.header_);
    control->cmsg_len = CMSG_LEN(sizeof(descriptor));
    control->cmsg_level = SOL_SOCKET;
    control->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(control), &descriptor, sizeof(descriptor));
    return syscall(SYS_sendmsg, socket, &message.header_, MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
  }

  // Returns the descriptor, or -1.
  static int receive(int socket, Token& token) {
    DescriptorMessage message(token);
    while (syscall(SYS_recvmsg, socket, &message.header_, MSG_CMSG_CLOEXEC) < 0) {
      if (errno != EINTR) return -1;
    }
    int descriptor = -1;
    if (const cmsghdr* control = CMSG_FIRSTHDR(&message.header_)) {
      std::memcpy(&descriptor, CMSG_DATA(control), sizeof(descriptor));
    }
    return descriptor;
  }

 private:
  explicit DescriptorMessage(Token& token) : data_{&token, sizeof(token)} {
    header_.msg_iov = &data_;
    header_.msg_iovlen = 1;
    header_.msg_control = control_.data();
    header_.msg_controllen = control_.size();
  }

  iovec data_;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control_{};
  msghdr header_{};
};

}  // namespace poolfs::run
