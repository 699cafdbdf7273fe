#include "client/session.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "client/names.h"
#include "client/system_call.h"

namespace poolfs::fault {
namespace {

constexpr int kClientShift = 40;
constexpr uint32_t kSampledKeyCount = 4;

int read_names(FileDescriptor directory, std::vector<std::string>& names) {
  if (!directory.is_valid()) return errno;
  // Small, so that a listing takes several requests with other hosts' changes in between.
  alignas(dirent64) std::array<char, 4096> buffer{};
  while (true) {
    const ssize_t size = getdents64(directory.get(), buffer.data(), buffer.size());
    if (size <= 0) return get_errno(size);
    for (ssize_t offset = 0; offset < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(buffer.data() + offset);
      names.emplace_back(entry->d_name);
      offset += entry->d_reclen;
    }
  }
}

}  // namespace

Session::Session(std::filesystem::path mount, const ClientIdentity& identity)
    : mount_(std::move(mount)),
      http_url_file_(identity.http_url_file),
      parameters_(load_parameters(identity.history_directory)),
      recorder_(identity),
      random_(draw_logged_seed(identity.history_directory, "client", identity.client)),
      next_value_(Value{identity.client} << kClientShift | 1),
      generations_(parameters_.token_count, kFirstGeneration),
      read_buffer_(kMaxObjectSize / sizeof(uint64_t) + 1) {}

void Session::create_objects() {
  for (uint32_t directory = 0; directory < parameters_.directory_count; ++directory) {
    std::filesystem::create_directory(mount_ / get_directory_path(directory));
  }
  for (uint32_t token = 0; token < parameters_.token_count; ++token) {
    const std::filesystem::path path =
        mount_ / get_token_path(parameters_, token, kFirstGeneration);
    const bool is_file = token % 2 == 0;
    check_system_call(is_file ? mknod(path.c_str(), S_IFREG | 0644, 0) : mkdir(path.c_str(), 0755),
                      path.c_str());
  }
  std::filesystem::create_directory(mount_ / kReservedDirectory);
  if (parameters_.is_cache_tree) {
    for (const uint32_t key : {kExchangedKey, kRecreatedKey}) {
      create_directories((mount_ / get_key_path(parameters_, key)).parent_path());
    }
  }
  reconnect();
  for (uint32_t block = 0; block < parameters_.block_count; ++block) write_block(block);
}

bool Session::connect() {
  if (!root_.is_valid()) {
    Event event{.kind = EventKind::kConnect, .result = 0};
    const Time time = recorder_.get_time();
    root_.reset(open(mount_.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    if (!root_.is_valid() || faccessat(root_.get(), kReservedDirectory, F_OK, 0) != 0) {
      root_.reset();
      return false;
    }
    recorder_.record_invocation(event);
    event.return_time = event.invoke_time;
    event.start_time = event.invoke_time = time;
    recorder_.record_reply(event);
  }
  discard_temporary_file();
  return root_.is_valid();
}

void Session::disconnect() {
  root_.reset();
  held_file_.reset();
  http_client_.reset();
  grpc_client_.reset();
}

void Session::reconnect() {
  disconnect();
  if (!connect()) throw std::runtime_error(mount_.string() + ": cannot open the mount");
}

int Session::record_call(Event& event, const std::function<int()>& call,
                         const std::vector<Event>* entries) {
  event.return_time = kNever;
  event.result = kNoReply;
  if (!root_.is_valid()) return event.result = ENOTCONN;
  const auto run_call = [&] {
    recorder_.record_invocation(event);
    event.result = static_cast<int16_t>(call());
    event.return_time = recorder_.get_time();
  };
  hook_ ? hook_(event.kind, run_call) : run_call();
  recorder_.record_reply(event, entries != nullptr ? *entries : std::span<const Event>());
  if (is_disconnection(event.result)) disconnect();
  return event.result;
}

FileDescriptor Session::open_file(const std::string& path, int flags) const {
  return FileDescriptor(openat(root_.get(), path.c_str(), flags | O_CLOEXEC, 0644));
}

int Session::read_content(const FileDescriptor& file, Event& event) {
  if (!file.is_valid()) return errno;
  const size_t capacity = read_buffer_.size() * sizeof(uint64_t);
  read_buffer_[0] = 0;
  size_t size = 0;
  for (ssize_t count = 1; count > 0; size += static_cast<size_t>(count)) {
    // The first call covers a whole block. Larger files never change.
    count = pread(file.get(), reinterpret_cast<char*>(read_buffer_.data()) + size,
                  std::min<size_t>(capacity - size, 2 * kBlockSize), static_cast<off_t>(size));
    if (count < 0) return errno;
  }
  describe_content(event, read_buffer_, size);
  if (event.value == 0) event.value = read_buffer_[0];
  return 0;
}

int Session::stage_file(Event& event, uint32_t size) {
  const Content content = make_content(event.value, size / sizeof(uint64_t));
  FileDescriptor file;
  temporary_file_ = event;
  const int create_result = record_call(event, [&] {
    file = open_file(get_temporary_path(parameters_, event.object, event.value),
                     O_WRONLY | O_CREAT | O_EXCL);
    return get_errno(file.get());
  });
  if (create_result != 0) return create_result;

  event.kind = EventKind::kFill;
  return record_call(event, [&] {
    size_t written_size = 0;
    int result = 0;
    while (written_size < size && result == 0) {
      const ssize_t count =
          write(file.get(), reinterpret_cast<const char*>(content.data()) + written_size,
                size - written_size);
      result = get_errno(count);
      written_size += static_cast<size_t>(std::max<ssize_t>(count, 0));
    }
    describe_content(event, content, written_size);
    return result != 0 ? result : get_errno(close(file.release()));
  });
}

int Session::publish_key(uint32_t key, uint32_t size, EventKind commit_kind) {
  // During an outage, the previous temporary file remains. Its discard decides that publish.
  discard_temporary_file();
  if (temporary_file_) return EIO;
  Event event{.value = next_value_++, .object = key, .kind = EventKind::kCreate};
  if (stage_file(event, size) == 0) {
    const std::string source = get_temporary_path(parameters_, key, event.value);
    const std::string target = get_key_path(parameters_, key);
    event.kind = commit_kind;
    record_call(event, [&] {
      const int root = root_.get();
      const unsigned flags = commit_kind == EventKind::kRenameNoReplace ? RENAME_NOREPLACE : 0;
      return get_errno(commit_kind == EventKind::kLink
                           ? linkat(root, source.c_str(), root, target.c_str(), 0)
                           : renameat2(root, source.c_str(), root, target.c_str(), flags));
    });
    if (event.result == 0 && commit_kind != EventKind::kLink) temporary_file_.reset();
  }
  discard_temporary_file();
  return event.result;
}

void Session::discard_temporary_file() {
  if (!temporary_file_) return;
  Event event = *temporary_file_;
  event.kind = EventKind::kDiscard;
  const std::string path = get_temporary_path(parameters_, event.object, event.value);
  record_call(event, [&] {
    const int result = read_content(open_file(path, O_RDONLY), event);
    return result != 0 ? result : get_errno(unlinkat(root_.get(), path.c_str(), 0));
  });
  if (event.result == 0 || event.result == ENOENT) temporary_file_.reset();
}

std::optional<Value> Session::fetch_key(uint32_t key, bool should_hold) {
  Event fetch{.object = key, .kind = EventKind::kFetch};
  FileDescriptor file;
  record_call(fetch, [&] {
    file = open_file(get_key_path(parameters_, key), O_RDONLY);
    return read_content(file, fetch);
  });
  if (fetch.result != 0) return std::nullopt;

  Event touch = fetch;
  touch.kind = EventKind::kTouch;
  if (record_call(touch, [&] { return get_errno(futimens(file.get(), nullptr)); }) == 0 &&
      should_hold) {
    held_file_ = std::move(file);
    held_fetch_ = fetch;
  }
  return fetch.value;
}

int Session::reread_held_file() {
  if (!held_file_.is_valid()) return EBADF;
  Event event = held_fetch_;
  event.kind = EventKind::kReread;
  if (record_call(event, [&] { return read_content(held_file_, event); }) != 0) held_file_.reset();
  return event.result;
}

int Session::evict_key(uint32_t key) {
  Event event{.object = key, .kind = EventKind::kEvict};
  return record_call(event, [&] {
    return get_errno(unlinkat(root_.get(), get_key_path(parameters_, key).c_str(), 0));
  });
}

int Session::advance_token(uint32_t token) {
  const Value generation = generations_.at(token);
  const std::string source = get_token_path(parameters_, token, generation);
  const std::string target = get_token_path(parameters_, token, generation + 1);
  Event event{.value = generation, .object = token, .kind = EventKind::kAdvance};
  record_call(event, [&] {
    return get_errno(renameat(root_.get(), source.c_str(), root_.get(), target.c_str()));
  });
  if (event.result == 0 || event.result == ENOENT) ++generations_[token];
  return event.result;
}

int Session::probe_generation(uint32_t token, Value generation) {
  Event event{.value = generation, .object = token, .kind = EventKind::kProbe};
  record_call(event, [&] {
    struct stat attributes {};
    return get_errno(fstatat(root_.get(), get_token_path(parameters_, token, generation).c_str(),
                             &attributes, 0));
  });
  if (event.result == 0) generations_[token] = std::max(generations_[token], generation);
  return event.result;
}

void Session::probe_token(uint32_t token) {
  const Value generation = generations_.at(token);
  for (const Value offset : {1, 0, 1}) probe_generation(token, generation + offset);
}

int Session::list_directory(uint32_t directory) {
  // The lowest keys are the busiest.
  std::vector<uint32_t> sampled_keys;
  for (uint32_t key = directory;
       key < parameters_.key_count && sampled_keys.size() < kSampledKeyCount;
       key += parameters_.directory_count) {
    sampled_keys.push_back(key);
  }
  Event event{.object = directory, .kind = EventKind::kList};
  std::vector<Event> entries;
  record_call(
      event,
      [&] {
        std::vector<std::string> names;
        const int result =
            read_names(open_file(get_directory_path(directory), O_RDONLY | O_DIRECTORY), names);
        if (result == 0) entries = parse_listing(parameters_, directory, names, sampled_keys);
        event.size = static_cast<uint32_t>(entries.size());
        return result;
      },
      &entries);
  for (const Event& entry : entries) {
    if (entry.kind == EventKind::kListedToken) generations_.at(entry.object) = entry.value;
  }
  return event.result;
}

int Session::write_block(uint32_t block) {
  Event event{.value = next_value_++, .object = block, .kind = EventKind::kWriteBlock};
  const Content content = make_content(event.value, kBlockSize / sizeof(uint64_t));
  describe_content(event, content, kBlockSize);
  FileDescriptor file;
  return record_call(event, [&] {
    file = open_file(get_block_path(block), O_WRONLY | O_CREAT);
    const ssize_t size = file.is_valid() ? pwrite(file.get(), content.data(), kBlockSize, 0) : -1;
    if (size >= 0) event.size = static_cast<uint32_t>(size);
    return get_errno(size);
  });
}

int Session::read_block(uint32_t block) {
  Event event{.object = block, .kind = EventKind::kReadBlock};
  return record_call(
      event, [&] { return read_content(open_file(get_block_path(block), O_RDONLY), event); });
}

int Session::increment_counter(uint32_t counter) {
  Event event{.object = counter, .kind = EventKind::kLock};
  FileDescriptor file;
  record_call(event, [&] {
    file = open_file(get_counter_path(counter), O_RDWR | O_CREAT);
    if (!file.is_valid()) return errno;
    struct flock range {};
    range.l_type = F_WRLCK;
    const int result = get_errno(counter % 2 == 0 ? flock(file.get(), LOCK_EX)
                                                  : fcntl(file.get(), F_OFD_SETLKW, &range));
    return result != 0 ? result : get_errno(pread(file.get(), &event.value, sizeof(Value), 0));
  });
  if (event.result != 0) return event.result;
  event.kind = EventKind::kIncrement;
  const Value new_value = event.value + 1;
  return record_call(event,
                     [&] { return get_errno(pwrite(file.get(), &new_value, sizeof(Value), 0)); });
}

}  // namespace poolfs::fault
