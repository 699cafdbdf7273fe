#include "server/replication/ticket_holder.h"

#include "support/result_assertions.h"

namespace poolfs::test {
namespace {

// One arbiter process answers on every address.
class TicketHolderTest : public testing::Test, public ReplicaEnvironment {
 protected:
  uint64_t generate_id() override { return ++last_id_; }
  std::vector<std::string> list_arbiters() override { return arbiter_addresses_; }
  void send_request(const std::string& address, ByteBuffer) override { polled_address_ = address; }
  std::unique_ptr<LogStream> open_log(const std::string&, uint64_t) override { return nullptr; }
  uint64_t count_pollers() override { return 0; }
  void notify_subscriber(uint64_t) override {}
  Result<void> mark_file_replicated() override { return {}; }
  void report_event(const std::string&) override {}

  void poll_arbiter() {
    tickets_.poll_or_replace_arbiter(0);
    const ByteBuffer reply = make_frame(FrameType::kArbiterReply, ArbiterReply{{}, 7});
    std::span<const std::byte> bytes = reply;
    REQUIRE(tickets_.handle_reply(polled_address_, REQUIRE(take_frame(bytes)).value()));
  }

  uint64_t last_id_ = 0;
  std::vector<std::string> arbiter_addresses_;
  std::string polled_address_;
  const ReplicaOptions options_{};
  TicketHolder tickets_{options_, *this};
};

// The backup knows only the address in its ticket.
TEST_F(TicketHolderTest, AnotherPortOfTheSameArbiterNeedsANewTicket) {
  for (const char* address : {"c:7469", "c:7468"}) {
    arbiter_addresses_ = {address};
    tickets_.discard_unlisted_arbiter();
    poll_arbiter();
    EXPECT_FALSE(tickets_.has_valid_ticket());
    EXPECT_EQ(tickets_.add_ticket().arbiter_address, address);
    EXPECT_TRUE(tickets_.has_valid_ticket());
  }
}

}  // namespace
}  // namespace poolfs::test
