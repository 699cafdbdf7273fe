#include "pool/protocol/machine_protocol.h"

namespace poolfs {

ByteBuffer encode_machine_message(FrameType type, const MachineMessage& message) {
  return make_frame<MachineMessageFields>(
      type, message, message.machine + '\n' + encode_machine_table(message.table));
}

Result<MachineMessage> decode_machine_message(FrameType type, const Frame& frame) {
  std::string text;
  MachineMessage message{TRY(decode_message<MachineMessageFields>(
      type, frame, text, offsetof(MachineMessageFields, probed_port)))};
  const size_t line_end = text.find('\n');
  message.machine = text.substr(0, line_end);
  message.table = TRY(decode_machine_table(text.substr(line_end + 1)));
  return message;
}

}  // namespace poolfs
