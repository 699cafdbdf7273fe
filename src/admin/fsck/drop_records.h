// The removal of files whose records cannot be corrected, and of the space that they leave behind.
//
// A step comes from an exact pass, and stays valid while hosts work: none can use a damaged record
// or a leaked unit, and each changes link counts and names together. Another repair can
// invalidate it, so each step's transaction expects and advances the repair word.
#pragma once

#include <variant>

#include "fs/directory/listing_pages.h"
#include "fs/state/orphan_slots.h"

namespace poolfs {

// The damaged record in `slot` is a name of a non-directory, or of `base_inode`.
struct DamagedName {
  SlotIndex slot{};
  InodeNumber directory{};
  ListingPosition position;
  std::string hidden_base_name{};  // Empty if the record hides no base entry.
  // Not kNoInode if the record referred to the inode of that base entry, which gets its name back.
  InodeNumber base_inode{};
};

// `name` refers to a non-directory with a damaged inode record or extent node.
struct NameOfDamagedFile {
  NameRecord record;
  std::string name;
  SlotWord inode_slot;
  bool is_last_name = false;
};

// `inode` is a non-directory without a name, and has a damaged inode record or extent node.
struct DamagedOrphan {
  InodeNumber inode{};
  uint32_t line = 0;
  SlotWord inode_slot;
};

struct ExcessLinks {
  InodeNumber inode{};
  uint32_t count = 0;
};

struct LeakedUnits {
  Heap heap{};
  UnitRange units;
};

using RepairStep =
    std::variant<DamagedName, NameOfDamagedFile, DamagedOrphan, ExcessLinks, LeakedUnits>;

inline PoolOffset get_repair_word(const Layout& layout) { return layout.get_global_word(11); }

// The body of a transaction. Returns a description of the change, or "" for LeakedUnits. Fails with
// ECANCELED if the step is outdated.
Result<std::string> apply_repair_step(Context& context, const RepairStep& step);

}  // namespace poolfs
