#pragma once

#include <filesystem>
#include <span>

#include "client/clock.h"

namespace poolfs::fault {

struct ClientIdentity {
  std::filesystem::path history_directory;
  uint16_t host = 0;
  uint16_t client = 0;        // Unique in the history.
  std::string clock_address;  // See Clock.
  // Holds the URL of the mount's HTTP listener, and optionally that of its gRPC listener. While it
  // is missing, the client opens no connection.
  std::filesystem::path http_url_file{};
};

// Writes one client's events to its file. A call is on file before it starts, so that one without
// a reply is recorded too, and the file grows only after the previous call has returned.
class Recorder {
 public:
  explicit Recorder(const ClientIdentity& identity);

  Time get_time() const { return clock_.get_time(); }
  // Sets the identity and invoke_time of `event`, and start_time if it is 0.
  void record_invocation(Event& event);
  // Overwrites the last invocation. `entries` follow it, with its identity and times.
  void record_reply(const Event& event, std::span<const Event> entries = {});

 private:
  void write_events(std::span<const Event> events);

  ClientIdentity identity_;
  Clock clock_;
  FileDescriptor file_;
  size_t event_count_ = 0;
};

}  // namespace poolfs::fault
