#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>

namespace poolfs {

// The changes in progress, by path. The change of a client that has given up may still commit, but
// must not undo what a later request stores, or contradict what it reads. Thread-safe.
class ChangeTable {
  struct Change {
    uint64_t sequence;
    std::function<bool()> is_abandoned;
  };
  using Changes = std::multimap<std::string, Change>;

 public:
  // One request, from its headers until its result is known. `is_abandoned` is empty unless that is
  // a change. Any thread may call it.
  class Entry {
   public:
    explicit Entry(std::string path, std::function<bool()> is_abandoned = {})
        : path_(std::move(path)) {
      const std::lock_guard lock(table_.mutex_);
      sequence_ = ++table_.last_sequence_;
      if (is_abandoned)
        position_ = table_.changes_.emplace(path_, Change{sequence_, std::move(is_abandoned)});
    }
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() {
      if (!position_) return;
      const std::lock_guard lock(table_.mutex_);
      table_.changes_.erase(*position_);
      table_.change_ended_.notify_all();
    }

    // Waits for each earlier change of the path whose client may have given up.
    void wait_for_abandoned_changes() const {
      std::unique_lock lock(table_.mutex_);
      table_.change_ended_.wait(lock, [this] { return !has_abandoned_predecessor(); });
    }

   private:
    bool has_abandoned_predecessor() const {
      for (auto [change, end] = table_.changes_.equal_range(path_); change != end; ++change) {
        if (change->second.sequence < sequence_ && change->second.is_abandoned()) return true;
      }
      return false;
    }

    ChangeTable& table_ = get_process_table();
    const std::string path_;
    uint64_t sequence_ = 0;
    std::optional<Changes::iterator> position_;
  };

 private:
  // All listeners and protocols share one table.
  static ChangeTable& get_process_table() {
    static ChangeTable table;
    return table;
  }

  std::mutex mutex_;
  std::condition_variable change_ended_;
  Changes changes_;
  uint64_t last_sequence_ = 0;
};

}  // namespace poolfs
