#include "admin/striped_files.h"

#include "admin/pool_member.h"
#include "common/bits.h"
#include "pool/integrity/batch_history.h"
#include "pool/integrity/replica_record.h"
#include "pool/partitioned/member_connection.h"

namespace poolfs {
namespace {

struct MemberFile {
  std::shared_ptr<MappedPool> pool;  // Copy-on-write.
  Superblock superblock;
  ReplicaRecord record;
  Result<void> shutdown_check;
};

PoolOffset get_first_stripe(const MemberGeometry& geometry, uint32_t member_index) {
  return member_index == 0 ? geometry.region.offset : PoolOffset{kMemberHeaderSize};
}

class StripedFiles final : public Pool {
 public:
  explicit StripedFiles(std::vector<MemberFile> members) : members_(std::move(members)) {}

  const std::string& get_location() const override { return members_[0].pool->get_location(); }
  uint64_t get_size() const override { return members_[0].superblock.geometry.pool_size; }
  bool is_remote() const override { return false; }
  Result<void> revoke_incarnation(uint64_t /*incarnation*/) override { return {}; }
  std::unique_ptr<PoolConnection> create_connection(uint64_t /*incarnation*/) override {
    return std::make_unique<Connection>(*this);
  }

 private:
  class Connection final : public PoolConnection {
   public:
    explicit Connection(const StripedFiles& files) : files_(files) {}

    Result<size_t> execute(std::span<PoolOperation> batch,
                           const std::stop_token& /*stop_token*/) override {
      size_t failed_index = batch.size();
      for (size_t index = 0; index < batch.size(); ++index) {
        PoolOperation& operation = batch[index];
        if (operation.is_dependent()) {
          operation.set_resolved_range({});
        } else if ((failed_index > index || !operation.can_write()) &&
                   !TRY(files_.execute_operation(operation))) {
          failed_index = std::min(failed_index, index);
        }
      }
      return failed_index;
    }
    Result<void> reconnect(const std::stop_token& /*stop_token*/) override { return {}; }

   private:
    const StripedFiles& files_;
  };

  // Returns false if `operation` has failed.
  Result<bool> execute_operation(PoolOperation& operation) const {
    const MemberGeometry& geometry = members_[0].superblock.label.geometry;
    if (operation.kind > PoolOperation::Kind::kWrite || operation.offset < geometry.region.offset)
      return TRY(members_[0].pool->get_memory().execute({&operation, 1})) == 1;
    const uint32_t data_member_count = geometry.member_count - geometry.first_data_member;
    const uint64_t start = to_integer(operation.offset) - to_integer(geometry.region.offset);
    for (uint64_t position = 0; position < operation.length;) {
      const uint64_t stripe_index = (start + position) / geometry.stripe_size;
      const uint64_t stripe_offset = (start + position) % geometry.stripe_size;
      const uint32_t member_index = geometry.first_data_member + stripe_index % data_member_count;
      const PoolOffset offset = get_first_stripe(geometry, member_index) +
                                stripe_index / data_member_count * geometry.stripe_size +
                                stripe_offset;
      const size_t size =
          std::min(operation.length - position, geometry.stripe_size - stripe_offset);
      auto piece =
          operation.can_write()
              ? PoolOperation::make_write(
                    offset, {static_cast<const std::byte*>(operation.input) + position, size})
              : PoolOperation::make_read(
                    offset, {static_cast<std::byte*>(operation.output) + position, size});
      TRY(members_[member_index].pool->get_memory().execute({&piece, 1}));
      position += size;
    }
    return true;
  }

  const std::vector<MemberFile> members_;
};

Result<MemberFile> open_member_file(const std::string& path) {
  const auto pool = TRY(MappedPool::open_path(path));
  TRY(check_unused(*pool));
  const Superblock superblock = TRY(fetch_unchecked_superblock(*pool));
  if (!has_valid_checksum(superblock))
    return make_corruption_error("{}: the superblock is corrupt (checksum mismatch)", path);
  const auto& [geometry, member_index, reserved] = superblock.label;
  if (!geometry.is_striped() || geometry.first_data_member >= geometry.member_count ||
      member_index >= geometry.member_count) {
    return make_error(EINVAL, "{}: not a member of a striped pool; omit --striped", path);
  }
  const uint64_t row_count =
      divide_up(geometry.region.size, uint64_t{geometry.stripe_size} *
                                          (geometry.member_count - geometry.first_data_member));
  if (pool->get_size() <
      to_integer(get_first_stripe(geometry, member_index)) +
          (member_index < geometry.first_data_member ? 0 : row_count * geometry.stripe_size)) {
    return make_corruption_error("{}: the member is truncated to {} bytes", path, pool->get_size());
  }
  return MemberFile{TRY(map_copy_on_write(*pool)), superblock,
                    load_replica_record(pool->get_memory()), check_dirty_flag(*pool)};
}

// Fails unless `latest` provably has every change that was confirmed for its member.
Result<void> check_latest_replica(const MemberFile& latest, std::span<const MemberFile> replicas) {
  const std::string& path = latest.pool->get_location();
  if (!latest.shutdown_check)
    return make_error(EUCLEAN, "{}: was in use when it was copied, or lost power", path);
  const bool has_other_unreplicated_file = std::ranges::any_of(replicas, [&](const auto& file) {
    return &file != &latest && file.record.state == FileState::kUnreplicated;
  });
  const bool has_partner = std::ranges::any_of(replicas, [&](const MemberFile& file) {
    return file.record.replica_id == latest.record.partner_id && file.record.is_complete();
  });
  if (has_other_unreplicated_file || (latest.record.state == FileState::kUnreplicated &&
                                      !std::ranges::all_of(replicas, [&](const MemberFile& file) {
                                        return &file == &latest ||
                                               latest.record.supersedes_partner(file.record);
                                      }))) {
    return make_error(EINVAL, "{}: cannot be compared with another file of member {}", path,
                      latest.superblock.label.member_index);
  }
  // The partner of a file in another state may have continued alone.
  if (latest.record.state == FileState::kUnreplicated || latest.record.state == FileState::kSole ||
      has_partner) {
    return {};
  }
  return make_error(ENODATA, "{}: is one of two copies of member {}, and the other is missing",
                    path, latest.superblock.label.member_index);
}

// Member 0 has a high-water mark for each other member, and each of those has one for member 0.
Result<void> check_high_water_mark(const MemberFile& holder, const MemberFile& subject) {
  const Word mark = TRY(holder.pool->get_memory().load_word(
      get_high_water_mark_address(subject.superblock.label.member_index)));
  std::array<Word, kBatchHistoryRunCount> runs;
  auto load = PoolOperation::make_load(kBatchHistoryOffset, runs);
  TRY(subject.pool->get_memory().execute({&load, 1}));
  if (contains_batch(runs, mark)) return {};
  return make_error(ESTALE, "{}: is an older copy: it lacks batch {}, on which {} depends",
                    subject.pool->get_location(), mark.value, holder.pool->get_location());
}

Result<std::vector<MemberFile>> select_members(std::span<const MemberFile> files, bool is_forced) {
  const MemberGeometry& geometry = files.front().superblock.label.geometry;
  std::vector<std::vector<MemberFile>> replicas_by_member(geometry.member_count);
  for (const MemberFile& file : files) {
    if (file.superblock.label.geometry != geometry) {
      return make_error(EINVAL, "{} and {} are members of different pools",
                        files.front().pool->get_location(), file.pool->get_location());
    }
    replicas_by_member[file.superblock.label.member_index].push_back(file);
  }
  const auto require_proof = [&](const Result<void>& check) -> Result<void> {
    if (check || is_forced) return {};
    return make_error(check.error().code,
                      "{}; give the latest files of all stopped servers, or accept the possible "
                      "loss with --force",
                      describe_error(check.error()));
  };
  std::vector<MemberFile> members;
  for (const std::vector<MemberFile>& replicas : replicas_by_member) {
    const auto latest = std::ranges::max_element(replicas, {}, [](const MemberFile& file) {
      return std::tuple(file.record.is_complete(), file.record.term,
                        file.shutdown_check.has_value(), file.record.state);
    });
    if (latest == replicas.end() || !latest->record.is_complete()) {
      return make_error(ENODATA, "the pool has {} members, and no file is a complete member {}",
                        geometry.member_count, members.size());
    }
    TRY(require_proof(check_latest_replica(*latest, replicas)));
    members.push_back(*latest);
    if (members.size() == 1) continue;
    TRY(require_proof(check_high_water_mark(members.front(), members.back())));
    TRY(require_proof(check_high_water_mark(members.back(), members.front())));
  }
  return members;
}

}  // namespace

Result<std::shared_ptr<Pool>> open_striped_files(std::span<const std::string> paths,
                                                 bool is_forced) {
  std::vector<MemberFile> files;
  for (const std::string& path : paths) files.push_back(TRY(open_member_file(path)));
  if (files.empty()) return make_error(EINVAL, "no file of a striped pool was given");
  std::vector<MemberFile> members = TRY(select_members(files, is_forced));

  // Without the label, decode_superblock() accepts the copy as a whole pool.
  Superblock superblock = members[0].superblock;
  superblock.label = {};
  superblock.checksum = compute_superblock_checksum(superblock);
  auto write = PoolOperation::make_write({}, get_bytes(superblock));
  TRY(members[0].pool->get_memory().execute({&write, 1}));

  const auto pool = std::make_shared<StripedFiles>(std::move(members));
  const auto pool_context = TRY(attach_pool(pool, get_system_environment()));
  ReconnectingConnection connection(*pool_context);
  TRY(declare_all_hosts_dead(connection));
  return pool;
}

}  // namespace poolfs
