// Forwards the packets between two TUN devices after a fixed delay, until it is killed. Unlike
// netem it needs no kernel option, and unlike a TCP proxy it delays handshakes and
// acknowledgements. It polls with two threads, because waking one would take a large part of the
// delay.
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <list>
#include <string>
#include <thread>
#include <tuple>

namespace {

using Clock = std::chrono::steady_clock;

struct Packet {
  Clock::time_point delivery_time;
  size_t size = 0;
  // With segmentation offload, a packet has up to 64 KiB after its virtio header.
  std::array<char, size_t{65} << 10> bytes{};
};

// `source` must be non-blocking.
[[noreturn]] void forward_packets(int source, int destination, Clock::duration delay) {
  std::list<Packet> queued_packets;
  std::list<Packet> free_packets;
  while (true) {
    if (free_packets.empty()) free_packets.emplace_back();
    Packet& packet = free_packets.front();
    if (const ssize_t size = read(source, packet.bytes.data(), packet.bytes.size()); size > 0) {
      packet.size = static_cast<size_t>(size);
      packet.delivery_time = Clock::now() + delay;
      queued_packets.splice(queued_packets.end(), free_packets, free_packets.begin());
    }
    if (!queued_packets.empty() && queued_packets.front().delivery_time <= Clock::now()) {
      const Packet& oldest = queued_packets.front();
      // A failure is a lost packet.
      std::ignore = write(destination, oldest.bytes.data(), oldest.size);
      free_packets.splice(free_packets.begin(), queued_packets, queued_packets.begin());
    }
  }
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) {
    std::fputs("usage: poolfs-delay-link DESCRIPTOR DESCRIPTOR ONE_WAY_MICROSECONDS\n", stderr);
    return 2;
  }
  const int first_device = std::stoi(argv[1]);
  const int second_device = std::stoi(argv[2]);
  const std::chrono::microseconds delay(std::stoi(argv[3]));
  const std::jthread reverse_thread(forward_packets, second_device, first_device, delay);
  forward_packets(first_device, second_device, delay);
}
