#pragma once

#include <functional>
#include <optional>
#include <random>

#include "../../http/http_client.h"
#include "client/content.h"
#include "client/recorder.h"
#include "frontend/grpc/client/cache_client.h"
#include "history/history.h"

namespace poolfs::fault {

inline constexpr uint32_t kMaxObjectSize = 1536 * 1024;

// One client's recorded calls on one mount. The methods that return an int return the errno, or 0.
// A session judges nothing: it records wrong answers like right ones.
class Session {
 public:
  Session(std::filesystem::path mount, const ClientIdentity& identity);

  const Parameters& get_parameters() const { return parameters_; }
  std::mt19937_64& get_random() { return random_; }
  // The value that the next publish or block write uses.
  Value get_next_value() const { return next_value_; }
  // The newest generation of `token` that this session has seen.
  Value get_generation(uint32_t token) const { return generations_.at(token); }

  // `hook` is given each call and must run it, so that it can inject a fault around it.
  using CallHook = std::function<void(EventKind kind, const std::function<void()>& call)>;
  void set_call_hook(CallHook hook) { hook_ = std::move(hook); }

  // Creates the directories, tokens and blocks. Once for each history.
  void create_objects();
  // Opens the mount if necessary, and removes a temporary file that a lost mount left. The other
  // calls require that this has returned true.
  bool connect();
  // Opens the current mount, which must be running, in place of one that may have been killed.
  void reconnect();

  // `size` is a multiple of 8. `commit_kind` is kRename, kRenameNoReplace or kLink.
  int publish_key(uint32_t key, uint32_t size, EventKind commit_kind);
  // Returns the value, or nothing on a miss or an error. `should_hold` keeps the file open.
  std::optional<Value> fetch_key(uint32_t key, bool should_hold = false);
  int reread_held_file();
  int evict_key(uint32_t key);
  int advance_token(uint32_t token);
  // Looks up the next name, the current name and the next name again, which would expose both or
  // neither.
  void probe_token(uint32_t token);
  int list_directory(uint32_t directory);
  int write_block(uint32_t block);
  int read_block(uint32_t block);
  // An even `counter` is locked with flock(), and an odd one with F_OFD_SETLKW.
  int increment_counter(uint32_t counter);

  // Each of the four calls below requires that this has just returned true.
  bool find_http_listener();
  int put_key(uint32_t key, uint32_t size);
  void abort_put(uint32_t key, uint32_t sent_size);
  int get_key(uint32_t key);
  int delete_key(uint32_t key);

  // Each of the three calls below requires that this has just returned true.
  bool find_grpc_listener();
  int store_action(uint32_t key, uint32_t size);
  void abandon_blob(uint32_t key, uint32_t size);
  int fetch_action(uint32_t key);

  // These change the directories of kExchangedKey and of kRecreatedKey. One session at a time.
  int exchange_directory();
  int recreate_directories();

 private:
  // Forgets the mount, so that `connect` opens its successor.
  void disconnect();
  // Records `call`, which returns an errno and may add to `event` and to `entries`.
  int record_call(Event& event, const std::function<int()>& call,
                  const std::vector<Event>* entries = nullptr);
  // Records `exchange`, which returns an errno and throws if its connection fails.
  int record_http_call(Event& event, const std::function<int(test::HttpClient&)>& exchange);
  int record_grpc_call(Event& event, const std::function<Result<void>()>& exchange);
  int stage_file(Event& event, uint32_t size);
  void discard_temporary_file();
  int probe_generation(uint32_t token, Value generation);
  // Reads the whole file, and describes it in `event`.
  int read_content(const FileDescriptor& file, Event& event);
  FileDescriptor open_file(const std::string& path, int flags) const;

  std::filesystem::path mount_;
  std::filesystem::path http_url_file_;
  std::string http_url_;
  std::optional<test::HttpClient> http_client_;
  std::optional<rpc::CacheClient> grpc_client_;
  Parameters parameters_;
  Recorder recorder_;
  std::mt19937_64 random_;
  Value next_value_;
  std::vector<Value> generations_;
  Content read_buffer_;
  CallHook hook_;
  // Paths are resolved from this descriptor. By name, they would reach the empty mount point while
  // a daemon restarts, and every lookup would miss.
  FileDescriptor root_;
  FileDescriptor held_file_;
  Event held_fetch_;
  std::optional<Event> temporary_file_;  // The create, while the name may still exist.
};

}  // namespace poolfs::fault
