// `fsck --repair`. A pass of fsck only finds candidates. Each change is an ordinary transaction
// that checks its own condition, so the pool may be in use, and the repair may be killed at any
// point. Its reads are verified, so it sees only damage that both replicas have.
#include "admin/admin.h"
#include "admin/fsck/check_pass.h"
#include "admin/fsck/correct_records.h"
#include "fs/data/image_checksum_file.h"
#include "fs/directory/names.h"
#include "fs/eviction/budget.h"
#include "fs/lifecycle/joined_volume.h"
#include "fs/usage/tree_records.h"

namespace poolfs {
namespace {

// The first pass is inexact if it has itself completed a dead host's transaction.
constexpr int kMaxInexactPassCount = 4;

// Fails with ECANCELED unless the file still has `content_version`: a host may have rewritten it
// since the pass. Returns the version after the removal.
Result<uint64_t> remove_unchanged_file(Context& context, const CheckPass::FileName& file,
                                       uint64_t content_version) {
  context.priority = Priority::kEmergency;
  Inode directory = TRY(load_directory(context, file.parent));
  Name name = TRY(find_name(context, directory, file.name));
  Inode inode = TRY(load_named_inode(context, name));
  if (name.inode != file.inode || inode.content_version != content_version)
    return make_error(ErrorKind::kPreconditionFailed, "it has changed since the check");
  const DirectoryShard shard = TRY(enter_shard(context, directory, name.partition));
  TRY(drop_link(context, name, inode));
  TRY(remove_name(context, shard, name));
  return inode.content_version;
}

class PoolRepair {
 public:
  explicit PoolRepair(PoolContext& pool_context)
      : pool_context_(pool_context),
        connection_(pool_context),
        host_options_{.has_maintenance_thread = false, .environment = &pool_context.environment} {}

  // Each kind of change can expose damage that the previous pass could not reach.
  Result<std::vector<std::string>> repair_all() {
    image_ = TRY(open_checked_image(connection_));
    for (int inexact_count = 0; inexact_count < kMaxInexactPassCount;) {
      const uint64_t repair_count =
          TRY(load_word(connection_, get_repair_word(pool_context_.layout))).value;
      CheckPass pass(connection_, *image_, no_converter_, false);
      TRY(pass.run());
      if (TRY(correct_records(pass)) || TRY(recount_trees())) continue;
      if (!pass.is_exact()) {
        ++inexact_count;
      } else if (!TRY(apply_steps(TRY(pass.plan_repair()), repair_count))) {
        break;
      }
    }
    TRY(remove_damaged_files());
    return changes_;
  }

 private:
  // Joins the pool at the first change.
  Result<Volume*> join_volume() {
    if (!joined_) {
      auto host_context = TRY(attach_pool(pool_context_.pool, pool_context_.environment));
      host_context->requires_verified_reads = true;
      joined_ = TRY(JoinedVolume::join(std::move(host_context), host_options_));
    }
    return &joined_->volume;
  }

  auto run_change(const auto& body) -> decltype(body(std::declval<Context&>())) {
    return TRY(join_volume())->run({}, Access::kWrite, body);
  }

  // These three return true if they have changed anything. They skip what fails with EIO, which is
  // other damage that the next check reports.
  Result<bool> correct_records(CheckPass& pass) {
    const size_t old_count = changes_.size();
    for (const SlotIndex slot : pass.get_suspect_slots()) {
      const bool corrects_nodes = TRY(pass.confirm_node_corrections(slot));
      const Result<bool> is_corrected = run_change([&](Context& context) {
        return correct_one_record(context.worker, slot, corrects_nodes);
      });
      if (is_corruption(is_corrected) || !TRY(is_corrected)) continue;
      changes_.push_back(fmt::format("corrected a flipped bit in a record of table slot {}",
                                     static_cast<uint64_t>(slot)));
    }
    return changes_.size() != old_count;
  }

  Result<bool> recount_trees() {
    const size_t old_count = changes_.size();
    TreeIndexCache cache;
    const auto txn = std::make_unique<Transaction>(connection_, std::nullopt);
    auto trees = load_cache_trees(*txn, cache);
    if (is_corruption(trees)) return false;
    for (const CacheTree& tree : TRY(std::move(trees))) {
      // A tree of an earlier version is no reason to join its pool.
      const bool needs_recount =
          tree.damage == TreeDamage::kUsageRecord ||
          (tree.damage == TreeDamage::kNone && joined_ && tree.record.has_verified_files == 0);
      if (!needs_recount) continue;
      const auto result = update_tree_records(*TRY(join_volume()), {}, tree.record.root, {});
      if (!result && (is_corruption(result) || result.error().code == ESTALE)) continue;
      TRY(result);
      if (recounted_trees_.insert(tree.get_index()).second)
        changes_.push_back(fmt::format("recounted the usage of cache tree {}", tree.get_index()));
    }
    return changes_.size() != old_count;
  }

  // `initial_count` is the value of the repair word before the pass that has found `steps`.
  Result<bool> apply_steps(std::span<const RepairStep> steps, uint64_t initial_count) {
    const PoolOffset repair_word = get_repair_word(pool_context_.layout);
    uint64_t count = initial_count;
    for (const RepairStep& step : steps) {
      const Result<std::string> change = run_change([&](Context& context) -> Result<std::string> {
        if (TRY(context.txn.load(repair_word)) != count)
          return make_error(EBUSY, "another `fsck --repair` is running");
        TRY(context.txn.store(repair_word, count + 1));
        return apply_repair_step(context, step);
      });
      if (is_corruption(change) || has_error_kind(change, ErrorKind::kPreconditionFailed)) continue;
      if (!TRY(change).empty()) changes_.push_back(*change);
      ++count;
    }
    return count != initial_count;
  }

  Result<void> remove_damaged_files() {
    CheckPass pass(connection_, *image_, no_converter_, true);
    TRY(pass.run());
    std::map<InodeNumber, uint64_t> versions = pass.get_damaged_files();
    for (const CheckPass::FileName& file : TRY(pass.list_damaged_names())) {
      uint64_t& version = versions[file.inode];
      const Result<uint64_t> result = run_change(
          [&](Context& context) { return remove_unchanged_file(context, file, version); });
      version = result.value_or(version);
      const std::string entry = fmt::format("entry {:?} of directory {}, whose data is damaged",
                                            file.name, to_integer(file.parent));
      changes_.push_back(
          result ? "removed " + entry
                 : fmt::format("did not remove {}: {}", entry, describe_error(result.error())));
    }
    if (const Result<void> result = repair_image_checksums(pass); !result) {
      changes_.push_back(fmt::format("did not repair the checksum file of the base image: {}",
                                     describe_error(result.error())));
    }
    return {};
  }

  Result<void> repair_image_checksums(const CheckPass& pass) {
    const InodeNumber file = pass.get_image_checksum_file();
    if (file == kNoInode || !pool_context_.layout.may_have_image_checksum_file()) return {};
    if (pass.get_damaged_files().contains(file)) {
      const uint64_t count = TRY(restore_image_checksum_blocks(*TRY(join_volume())));
      if (count > 0) {
        changes_.push_back(
            fmt::format("restored {} of the blocks of the base image's checksum file", count));
      }
    } else if (pass.get_image_checksum_extents().empty() &&
               TRY(create_image_checksum_file(*TRY(join_volume())))) {
      changes_.emplace_back("computed new checksums from the current content of the base image");
    }
    return {};
  }

  PoolContext& pool_context_;
  ReconnectingConnection connection_;
  const FileSystemOptions host_options_;
  const RecordConverter no_converter_;
  std::unique_ptr<ImageReader> image_;
  std::unique_ptr<JoinedVolume> joined_;
  std::set<uint16_t> recounted_trees_;
  std::vector<std::string> changes_;
};

}  // namespace

Result<std::vector<std::string>> repair_pool(const std::shared_ptr<Pool>& pool,
                                             Environment& environment) {
  const auto pool_context = TRY(attach_checksummed_pool(pool, environment));
  pool_context->requires_verified_reads = true;
  return PoolRepair(*pool_context).repair_all();
}

Result<std::vector<std::string>> repair_pool(const std::shared_ptr<Pool>& pool) {
  return repair_pool(pool, get_system_environment());
}

}  // namespace poolfs
