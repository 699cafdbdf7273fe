// The request that a machine of `serve --machines` answers on each of its ports, from level 1 on.
#pragma once

#include "pool/machine_table.h"
#include "pool/protocol/wire_format.h"

namespace poolfs {

inline constexpr uint32_t kMachineTableLevel = 1;
inline constexpr uint32_t kPortProbeLevel = 2;

struct MachineMessageFields {
  uint64_t message_size = sizeof(MachineMessageFields);
  // Only in a reply.
  uint64_t process_id = 0;
  uint64_t pool_id = 0;     // Of the machine's files or of its table. 0 without either.
  uint64_t free_bytes = 0;  // In the directory of its files.
  // In a request, the command that asks for the machine's change lock, or 0. In a reply, its owner.
  uint64_t command_id = 0;
  uint64_t lease_milliseconds = 0;  // Only in a request. 0 releases the lock.
  // From level 2 on. A request may name a port, and its reply then has the errno of a bind, or 0.
  uint64_t probed_port = 0;
  uint64_t port_error_code = 0;
};

// The body of kMachineRequest and of kMachineReply. The machine merges the request's table into its
// own, and replies with the result.
struct MachineMessage : MachineMessageFields {
  // In a request, the HOST:PORT that it was sent to. In a reply, the machine's name in the table,
  // which is empty if the machine has no name yet and does not have the request's address.
  std::string machine{};
  MachineTable table{};
};

ByteBuffer encode_machine_message(FrameType type, const MachineMessage& message);
Result<MachineMessage> decode_machine_message(FrameType type, const Frame& frame);

}  // namespace poolfs
