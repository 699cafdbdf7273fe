#include "server/session/session_registry.h"

namespace poolfs {

void ExecutionGate::close_gate() {
  const std::scoped_lock lock(mutex_);
  is_open_ = false;
  on_close_();
}

Result<uint64_t> SessionRegistry::add_session(const ConnectionIdentity& identity,
                                              ExecutionGate& gate) {
  const std::scoped_lock lock(mutex_);
  if (auto replaced = gates_.extract({identity.incarnation, identity.replaced_id})) {
    replaced.mapped()->close_gate();
  }
  if (!gates_.try_emplace({identity.incarnation, identity.connection_id}, &gate).second) {
    return make_error(EPROTO, "connection ID {:016x} is in use", identity.connection_id);
  }
  return first_epoch_ + get_revocation_count(identity.incarnation);
}

void SessionRegistry::remove_session(const ConnectionIdentity& identity,
                                     const ExecutionGate& gate) {
  const std::scoped_lock lock(mutex_);
  const auto entry = gates_.find({identity.incarnation, identity.connection_id});
  if (entry != gates_.end() && entry->second == &gate) gates_.erase(entry);
}

size_t SessionRegistry::revoke_incarnation(uint64_t incarnation) {
  const std::scoped_lock lock(mutex_);
  ++get_revocation_count(incarnation);
  size_t closed_count = 0;
  auto entry = gates_.lower_bound({incarnation, 0});
  while (entry != gates_.end() && entry->first.first == incarnation) {
    entry->second->close_gate();
    entry = gates_.erase(entry);
    ++closed_count;
  }
  return closed_count;
}

// All hosts share incarnation 0, with about one connection each.
size_t SessionRegistry::close_surplus_gates() {
  const std::scoped_lock lock(mutex_);
  size_t closed_count = 0;
  for (auto entry = gates_.lower_bound({1, 0}); entry != gates_.end();) {
    const auto has_same_incarnation = [&](auto other) {
      return other->first.first == entry->first.first;
    };
    const bool has_sibling =
        (entry != gates_.begin() && has_same_incarnation(std::prev(entry))) ||
        (std::next(entry) != gates_.end() && has_same_incarnation(std::next(entry)));
    if (entry->second->take_use() || !has_sibling) {
      ++entry;
      continue;
    }
    entry->second->close_gate();
    entry = gates_.erase(entry);
    ++closed_count;
  }
  return closed_count;
}

}  // namespace poolfs
