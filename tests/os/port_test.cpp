#include "os/port.hpp"

#include <gtest/gtest.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <thread>

#include "os/true_clock.hpp"

namespace tidal::os {
namespace {

constexpr Address any_port{INADDR_LOOPBACK, 0};
constexpr std::array<std::byte, 3> payload{std::byte{1}, std::byte{2}, std::byte{3}};

TEST(UdpSocket, TellsWhenADatagramArrivedNotWhenItWasRead) {
  UdpSocket socket{any_port};
  sleep_until(true_now() + 100ms);  // the kernel turns stamping on in the background
  const TrueTime before = true_now();
  socket.send(socket.address(), payload);
  socket.await(before + 10s);
  const TrueTime after = true_now();
  sleep_until(after + 20ms);

  Inbox inbox;
  const auto arrivals = socket.receive(inbox);
  ASSERT_EQ(arrivals.size(), 1U);
  EXPECT_TRUE(std::ranges::equal(arrivals[0].bytes, payload));
  EXPECT_GE(arrivals[0].at, before - 2us);
  EXPECT_LE(arrivals[0].at, after + 2us);
}

TEST(UdpSocket, AnOversizedDatagramIsNotMistakenForItsFirstPart) {
  UdpSocket socket{any_port};
  socket.send(socket.address(), std::vector<std::byte>(9000));
  socket.await(true_now() + 10s);
  Inbox inbox;
  EXPECT_GT(socket.receive(inbox).front().bytes.size(), limits::datagram_bytes);
}

// Puts the calling thread on a network of its own, whose loopback takes packets up to this size.
bool enter_narrow_network(int packet_bytes) {
  if (::unshare(CLONE_NEWNET) != 0) return false;
  const Descriptor control{::socket(AF_INET, SOCK_DGRAM, 0)};
  const ifreq narrow{.ifr_ifrn = {"lo"}, .ifr_ifru = {.ifru_mtu = packet_bytes}};
  const ifreq up{.ifr_ifrn = {"lo"}, .ifr_ifru = {.ifru_flags = IFF_UP}};
  return ::ioctl(control.number(), SIOCSIFMTU, &narrow) == 0 &&
         ::ioctl(control.number(), SIOCSIFFLAGS, &up) == 0;
}

TEST(UdpSocket, TheLargestFrameCrossesAPathThatIsNarrowerThanEthernet) {
  std::jthread{[] {
    if (!enter_narrow_network(1280)) GTEST_SKIP() << "a network namespace needs root";
    UdpSocket socket{any_port};
    socket.send(socket.address(), std::vector<std::byte>(limits::datagram_bytes));
    socket.await(true_now() + 10s);
    Inbox inbox;
    const auto arrivals = socket.receive(inbox);
    ASSERT_EQ(arrivals.size(), 1U);
    EXPECT_EQ(arrivals[0].bytes.size(), limits::datagram_bytes);
  }}.join();
}

TEST(UdpSocket, RefusesAPortInUse) {
  const UdpSocket first{any_port};
  EXPECT_THROW(UdpSocket{first.address()}, InputError);
}

TEST(LabBlock, RoutesEachDirectionOfEachLinkByItself) {
  const LabBlock lab{2};
  constexpr Address direct{1, 1};
  constexpr Address relay{2, 2};
  const std::array nodes{NodeId::gateway(1), NodeId::replica(0, 1), NodeId::turbine(1)};
  lab.route(nodes[0], nodes[2]) = Route::dropped;
  lab.route(nodes[2], nodes[1]) = Route::relayed;
  lab.panel(nodes[2]).relay = relay;

  EXPECT_EQ(lab.destination(nodes[0], {nodes[2], direct}), std::nullopt);
  EXPECT_EQ(lab.destination(nodes[2], {nodes[0], direct}), direct);
  EXPECT_EQ(lab.destination(nodes[2], {nodes[1], direct}), relay);
  EXPECT_EQ(lab.destination(nodes[1], {nodes[2], direct}), direct);
}

}  // namespace
}  // namespace tidal::os
