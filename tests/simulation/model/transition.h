// The sequential specification of the file system.
//
// POSIX leaves open which of several applicable errors a call reports. So each operation first
// collects every error that applies, and takes effect only if there is none.
#pragma once

#include <bitset>

#include "simulation/model/model_state.h"

namespace poolfs::simulation {

// Applies `entry` to `state`. Returns false, with `state` unspecified, if a sequential file system
// in that state could not have given the recorded outcome. An entry without an outcome must
// succeed.
bool apply_entry(ModelState& state, const HistoryEntry& entry);

// The steps of apply_entry() that all operations share.
class Transition {
 public:
  // Which attributes an outcome reports: a lookup lacks the times and a directory's link count.
  enum class Detail : uint8_t { kPartial, kComplete };

  Transition(ModelState& state, const HistoryEntry& entry)
      : state(state), entry(entry), operation(entry.operation), outcome(entry.outcome) {}

  // Returns `condition`. If it is false, the operation must fail, and may fail with `error`.
  bool require(bool condition, int error);
  void allow_error(int error) { allowed_errors_.set(error); }
  // `mask` is a combination of R_OK, W_OK and X_OK.
  bool require_access(const ModelInode& inode, int mask);
  bool is_owner(const ModelInode& inode) const;

  // Ends the collection of errors. Returns true if the operation takes effect.
  bool begin_effect();

  // Each of these holds trivially for an entry without an outcome.
  void expect(bool condition);
  void expect_inode_number(ModelInode& inode, InodeNumber number);
  void expect_attributes(ModelInode& inode, Detail detail);

  bool is_outcome_possible() const;

  ModelState& state;
  const HistoryEntry& entry;
  const Operation& operation;
  const Outcome& outcome;

 private:
  static constexpr size_t kErrorCodeLimit = 256;

  std::bitset<kErrorCodeLimit> allowed_errors_;
  bool must_fail_ = false;
  bool is_contradicted_ = false;
};

// In each, `inode` or `parent` is the inode that `operation.inode` names.
void apply_lookup(Transition& transition, ModelInode& parent);
void apply_path_operation(Transition& transition, ModelInode& directory);
void apply_list(Transition& transition, ModelInode& directory);
void apply_open_at(Transition& transition, ModelInode& parent);
void apply_make_inode(Transition& transition, ModelInode& parent, uint32_t mode);
void apply_link(Transition& transition, ModelInode& inode, ModelInode& target_parent);
void apply_remove(Transition& transition, ModelInode& parent);
void apply_rename(Transition& transition, ModelInode& source_parent, ModelInode& target_parent);
void apply_create_unnamed_file(Transition& transition, ModelInode& directory);
void apply_publish_handle(Transition& transition, ModelInode& inode, ModelInode& target_parent);
void apply_publish_file(Transition& transition, ModelInode& parent);

void apply_open(Transition& transition, ModelInode& inode);
void apply_read(Transition& transition, ModelInode& inode);
void apply_write(Transition& transition, ModelInode& inode);
void apply_set_attributes(Transition& transition, ModelInode& inode);
void apply_get_extended_attribute(Transition& transition, ModelInode& inode);
void apply_set_extended_attribute(Transition& transition, ModelInode& inode);
void apply_pin(Transition& transition, ModelInode& directory);
void apply_unpin(Transition& transition, ModelInode& directory);
void apply_create_cache_tree(Transition& transition, ModelInode& directory);
void apply_inherit_cache_tree(Transition& transition, ModelInode& parent);
void apply_set_lock(Transition& transition, ModelInode& inode);

// A write writes its handle's lock, so it must notice a broken one. A read only may.
void check_lock_state(Transition& transition, bool is_write);
void add_handle(Transition& transition, const ModelInode& inode);

}  // namespace poolfs::simulation
