// Verifies that the listed names of a file are all of its hard links. A link has no identity across
// a rename, so a count of names cannot tell two links from one link that was listed twice.
#pragma once

#include <optional>
#include <set>

#include "tools/transfer/archive_entry.h"

namespace poolfs {

using LinkName = std::pair<InodeNumber, std::string>;  // The directory, and the name in it.
using LinkNames = std::set<LinkName>;

// For one file. Each link(), unlink() and rename() advances its change time.
class LinkVerifier {
 public:
  // `attributes` were loaded before the first listing.
  explicit LinkVerifier(const Attributes& attributes)
      : initial_change_time_(attributes.change_time), previous_attributes_(attributes) {}

  // `names` are those of all walks so far. Returns the names to export, or nothing if a further
  // walk is needed. A name that refers to another inode by now stays, so that the export reads
  // that.
  Result<std::optional<LinkNames>> verify_names(FileSystem& file_system, const LinkNames& names);

  // True if every lookup has found all links but one. All other names then belong to that link.
  bool has_single_moving_link() const {
    return stable_names_ && stable_names_->size() + 1 >= previous_attributes_.link_count;
  }

 private:
  Timestamp initial_change_time_;
  Attributes previous_attributes_;
  std::optional<LinkNames> stable_names_;  // Those that every lookup has found.
  int modification_count_ = 0;             // Of walks during which more than names have changed.
};

}  // namespace poolfs
