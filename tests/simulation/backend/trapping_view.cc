#include "simulation/backend/trapping_view.h"

#include <ucontext.h>

#include <algorithm>
#include <mutex>

#include "common/bits.h"

namespace poolfs::simulation {
namespace {

using Kind = PoolOperation::Kind;

constexpr size_t kPageSize = 4096;
constexpr greg_t kTrapFlag = 0x100;  // In REG_EFL.
constexpr greg_t kStoreFault = 0x2;  // In REG_ERR.

thread_local std::vector<TrappingView*> views;
// The view whose pages are open, and the instruction that they are open for.
thread_local TrappingView* stepping_view = nullptr;
thread_local greg_t stepping_instruction = 0;
struct sigaction previous_fault_action;

greg_t* get_registers(void* context) {
  return static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
}

// PoolMemory accesses words with `lock cmpxchg16b` and `movdqa`. Anything else is part of a copy.
Kind classify_instruction(const uint8_t* code, bool is_store) {
  if (code[0] == 0xf0) return Kind::kCas;
  if (code[0] == 0x66) {
    const bool has_rex_prefix = (code[1] & 0xf0) == 0x40;
    const uint8_t* opcode = code + (has_rex_prefix ? 2 : 1);
    if (opcode[0] == 0x0f && opcode[1] == 0x6f) return Kind::kCompare;
    if (opcode[0] == 0x0f && opcode[1] == 0x7f) return Kind::kStore;
  }
  return is_store ? Kind::kWrite : Kind::kRead;
}

}  // namespace

TrappingView::TrappingView(Simulator& simulator, Process& process, uint64_t incarnation)
    : simulator_(simulator),
      process_(process),
      incarnation_(incarnation),
      mapping_(MappedMemory::create(round_up(simulator.get_memory().size(), kPageSize), PROT_NONE,
                                    MAP_PRIVATE | MAP_ANONYMOUS, -1, "cannot map a view")
                   .value()),
      memory_(mapping_.get_bytes().first(simulator.get_memory().size()), false) {
  static std::once_flag handlers_installed;
  std::call_once(handlers_installed, [] {
    // The handler of SIGSEGV switches fibers, so it must run on their stacks, and be reentrant.
    struct sigaction action {};
    action.sa_flags = SA_SIGINFO | SA_NODEFER;
    action.sa_sigaction = handle_fault;
    sigaction(SIGSEGV, &action, &previous_fault_action);
    action.sa_sigaction = handle_trap;
    sigaction(SIGTRAP, &action, nullptr);
  });
  views.push_back(this);
}

TrappingView::~TrappingView() { std::erase(views, this); }

void TrappingView::handle_fault(int /*signal_number*/, siginfo_t* info, void* context) {
  const auto* address = static_cast<const std::byte*>(info->si_addr);
  const auto match =
      std::ranges::find_if(views, [&](auto* view) { return view->contains(address); });
  if (match == views.end()) {
    sigaction(SIGSEGV, &previous_fault_action, nullptr);  // The instruction faults again.
    return;
  }
  TrappingView& view = **match;
  greg_t* registers = get_registers(context);
  const auto* instruction = reinterpret_cast<const uint8_t*>(registers[REG_RIP]);
  const size_t offset = address - view.mapping_.get_address<std::byte>();
  const bool is_store = (registers[REG_ERR] & kStoreFault) != 0;
  // An instruction that spans two pages faults twice.
  if (stepping_view == nullptr) view.take_step(instruction, offset, is_store);

  // `rep movsb` would trap after each byte, so it is emulated.
  if (instruction[0] == 0xf3 && instruction[1] == 0xa4) {
    const auto size = static_cast<size_t>(std::exchange(registers[REG_RCX], 0));
    const auto take_operand = [&](int index) {
      auto* operand =
          reinterpret_cast<std::byte*>(std::exchange(registers[index], registers[index] + size));
      if (!view.contains(operand)) return operand;
      return &view.simulator_.get_memory()[operand - view.mapping_.get_address<std::byte>()];
    };
    const std::byte* source = take_operand(REG_RSI);
    std::byte* target = take_operand(REG_RDI);
    if (!is_store || !view.process_.has_crashed()) std::copy_n(source, size, target);
    return;
  }
  view.open_page(offset - offset % kPageSize);
  stepping_view = &view;
  stepping_instruction = registers[REG_RIP];
  registers[REG_EFL] |= kTrapFlag;
}

void TrappingView::handle_trap(int /*signal_number*/, siginfo_t* /*info*/, void* context) {
  greg_t* registers = get_registers(context);
  if (registers[REG_RIP] == stepping_instruction) return;  // It has a `rep` prefix.
  registers[REG_EFL] &= ~kTrapFlag;
  std::exchange(stepping_view, nullptr)->close_pages();
}

bool TrappingView::contains(const std::byte* address) const {
  const std::span bytes = mapping_.get_bytes();
  return address >= bytes.data() && address < bytes.data() + bytes.size();
}

std::span<std::byte> TrappingView::get_pool_page(size_t offset) const {
  const std::span bytes = simulator_.get_memory().subspan(offset);
  return bytes.first(std::min(bytes.size(), kPageSize));
}

// The number of instructions in memcpy() depends on addresses. A seed must not, so only the first
// instruction of a copy takes a step.
void TrappingView::take_step(const uint8_t* instruction, size_t offset, bool is_store) {
  const Kind kind = classify_instruction(instruction, is_store);
  const bool is_copy = kind == Kind::kRead || kind == Kind::kWrite;
  if (!is_copy || kind != access_kind_) {
    // The offset of an instruction in its page does not depend on the load address.
    process_.begin_access(is_copy ? 0 : reinterpret_cast<uintptr_t>(instruction) % kPageSize, kind);
    const auto& describe_offset = simulator_.get_options().describe_offset;
    if (simulator_.is_tracing() && describe_offset && !is_copy) {
      simulator_.trace_event("  inline {} {}",
                             kind == Kind::kCas ? "cas"
                             : is_store         ? "store"
                                                : "load",
                             describe_offset(PoolOffset{offset}));
    }
  }
  process_.drain_store_buffer();
  access_kind_ = kind;
  access_offset_ = offset;
  if (process_.has_crashed()) {
    memory_ = PoolMemory({}, false);
  } else if (is_store && kind != Kind::kCas && simulator_.store_observer_) {
    simulator_.store_observer_(incarnation_, PoolOffset{offset}, 1);
  }
}

void TrappingView::open_page(size_t offset) {
  std::byte* page = &mapping_.get_bytes()[offset];
  mprotect(page, kPageSize, PROT_READ | PROT_WRITE);
  std::ranges::copy(get_pool_page(offset), page);
  open_page_offsets_.push_back(offset);
}

void TrappingView::close_pages() {
  const auto load_swapped_word = [this] {
    Word word;
    if (access_kind_ == Kind::kCas)
      load_atomic_word(&simulator_.get_memory()[access_offset_], &word);
    return word;
  };
  const Word old_word = load_swapped_word();
  for (const size_t offset : open_page_offsets_) {
    std::byte* page = &mapping_.get_bytes()[offset];
    const std::span pool_page = get_pool_page(offset);
    if (is_mutation(access_kind_) && !process_.has_crashed()) {
      std::copy_n(page, pool_page.size(), pool_page.data());
    }
    mprotect(page, kPageSize, PROT_NONE);
  }
  open_page_offsets_.clear();
  if (const Word new_word = load_swapped_word(); new_word != old_word) {
    ++simulator_.inline_cas_count_;
    if (simulator_.cas_observer_)
      simulator_.cas_observer_(PoolOffset{access_offset_}, old_word, new_word);
  }
}

}  // namespace poolfs::simulation
