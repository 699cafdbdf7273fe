// The calls of a Session that change directories whose names other kernels have cached.

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "client/names.h"
#include "client/session.h"
#include "client/system_call.h"

namespace poolfs::fault {
namespace {

// Creates `inner` and its parent. A concurrent PUT may have done so.
int make_directories(int root, const std::filesystem::path& inner) {
  for (const std::filesystem::path& path : {inner.parent_path(), inner}) {
    if (mkdirat(root, path.c_str(), 0755) != 0 && errno != EEXIST) return errno;
  }
  return 0;
}

}  // namespace

// The previous directory keeps its file, so a call that uses an outdated name reads an old value.
int Session::exchange_directory() {
  Event event{.value = next_value_++, .object = kExchangedKey, .kind = EventKind::kExchange};
  describe_content(event, {event.value}, sizeof(Value));
  const std::string key_path = get_key_path(parameters_, kExchangedKey);
  const std::string target = key_path.substr(0, key_path.find('/'));
  const std::string source = fmt::format("exchanged{:x}", event.value);
  const std::filesystem::path new_path = source + key_path.substr(target.size());
  return record_call(event, [&] {
    const int root = root_.get();
    if (const int result = make_directories(root, new_path.parent_path())) return result;
    const FileDescriptor file = open_file(new_path, O_WRONLY | O_CREAT | O_EXCL);
    if (!file.is_valid() || write(file.get(), &event.value, sizeof(Value)) < 0) return errno;
    return get_errno(renameat2(root, source.c_str(), root, target.c_str(), RENAME_EXCHANGE));
  });
}

int Session::recreate_directories() {
  Event event{.object = kRecreatedKey, .kind = EventKind::kRecreate};
  const auto inner = std::filesystem::path(get_key_path(parameters_, kRecreatedKey)).parent_path();
  return record_call(event, [&] {
    int removal_result = 0;
    for (const std::filesystem::path& path : {inner, inner.parent_path()}) {
      if (removal_result == 0)
        removal_result = get_errno(unlinkat(root_.get(), path.c_str(), AT_REMOVEDIR));
    }
    const int creation_result = make_directories(root_.get(), inner);
    return creation_result != 0 ? creation_result : removal_result;
  });
}

}  // namespace poolfs::fault
