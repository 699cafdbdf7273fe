#pragma once

#include <poll.h>

#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <string>

namespace poolfs::http {

// The changes in progress, by path. The change of a client that has given up may still commit, but
// must not undo what a later request stores, or contradict what it reads. Thread-safe.
class ChangeTable {
  struct Change {
    uint64_t sequence;
    int socket;
  };
  using Changes = std::multimap<std::string, Change>;

 public:
  // One request, from its headers until its result is known. `socket` must stay open meanwhile.
  class Entry {
   public:
    Entry(ChangeTable& table, std::string path, int socket, bool is_change)
        : table_(table), path_(std::move(path)) {
      const std::lock_guard lock(table_.mutex_);
      sequence_ = ++table_.last_sequence_;
      if (is_change) position_ = table_.changes_.emplace(path_, Change{sequence_, socket});
    }
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() {
      if (!position_) return;
      const std::lock_guard lock(table_.mutex_);
      table_.changes_.erase(*position_);
      table_.change_ended_.notify_all();
    }

    // Waits for each earlier change of the path whose client has closed its connection.
    void wait_for_abandoned_changes() const {
      std::unique_lock lock(table_.mutex_);
      table_.change_ended_.wait(lock, [this] { return !has_abandoned_predecessor(); });
    }

   private:
    bool has_abandoned_predecessor() const {
      for (auto [change, end] = table_.changes_.equal_range(path_); change != end; ++change) {
        pollfd event{.fd = change->second.socket, .events = POLLRDHUP, .revents = 0};
        if (change->second.sequence < sequence_ && poll(&event, 1, 0) != 0) return true;
      }
      return false;
    }

    ChangeTable& table_;
    const std::string path_;
    uint64_t sequence_ = 0;
    std::optional<Changes::iterator> position_;
  };

 private:
  std::mutex mutex_;
  std::condition_variable change_ended_;
  Changes changes_;
  uint64_t last_sequence_ = 0;
};

}  // namespace poolfs::http
