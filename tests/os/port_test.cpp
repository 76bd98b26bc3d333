#include <gtest/gtest.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <thread>

#include "link/linked_pair.hpp"
#include "os/clocks.hpp"
#include "os/port.hpp"

namespace tidal::os {
namespace {

constexpr Address any_port{INADDR_LOOPBACK, 0};
constexpr std::array<std::byte, 3> payload{std::byte{1}, std::byte{2}, std::byte{3}};

TEST(UdpSocket, ReportsWhenADatagramArrivedNotWhenItWasRead) {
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

TEST(APort, DropsWhatPiledUpDuringALongPauseWhereverThatFell) {
  for (const bool is_in_read : {false, true}) {
    LinkedPair pair;
    Port port{{any_port}, 1, nullptr};
    pair.link(pair.receiver, port.links());
    const UdpSocket sender{any_port};
    const auto send = [&](std::size_t bytes) { sender.send(port.address(), pair.envelope(bytes)); };
    const auto pause = [&] {
      for (int sent = 0; sent < 1000; ++sent) send(1);
      sleep_until(true_now() + 600ms);
    };
    Inboxes inbox;
    sleep_until(true_now() + 100ms);  // the kernel turns stamping on in the background
    send(1);
    port.read_fresh(inbox, [&](const UnpackedFrame&, TrueTime) {
      if (is_in_read) pause();
    });
    if (!is_in_read) pause();

    port.read_fresh(inbox, [](const UnpackedFrame&, TrueTime) {});
    send(2);
    std::size_t last_size = 0;
    port.read_fresh(inbox, [&](const UnpackedFrame& each, TrueTime) {
      last_size = LinkedPair::body_of(each).size();
    });
    EXPECT_EQ(last_size, 2U) << is_in_read;
  }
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
    EXPECT_EQ(socket.unfragmented_bytes(), 1252U);
  }}.join();
}

TEST(UdpSocket, StillReachesTheLivingWhileItSendsToMachinesThatAnswerNoArp) {
  std::jthread{[] {
    if (!enter_narrow_network(1500)) GTEST_SKIP() << "a network namespace needs root";
    ASSERT_EQ(
        std::system("PATH=$PATH:/usr/sbin:/sbin && ip link add near up type veth peer name far && "
                    "ip link set far up && ip address add 10.9.0.1/24 dev near"),
        0);
    constexpr std::uint32_t own_ip = 0x0a090001;
    const UdpSocket sender{{own_ip, 0}};
    UdpSocket living{{own_ip, 0}};
    Inbox inbox;
    for (int round = 0; round < 500; ++round) {
      for (std::uint32_t dead = 1; dead <= 14; ++dead) sender.send({own_ip + dead, 9}, payload);
      sender.send(living.address(), payload);
      living.await(true_now() + 10s);
      ASSERT_EQ(living.receive(inbox).size(), 1U) << "round " << round;
    }
  }}.join();
}

TEST(UdpSocket, RefusesAPortInUse) {
  const UdpSocket first{any_port};
  EXPECT_THROW(UdpSocket{first.address()}, InputError);
}

TEST(LabMemory, RoutesEachDirectionOfEachLinkByItself) {
  UdpSocket socket{any_port};
  UdpSocket forger{any_port};
  Inbox inbox;
  const std::vector<Instance> nodes{{NodeId::gateway(1)},
                                    {NodeId::replica(0, 1), 7},
                                    {NodeId::turbine(1)},
                                    {NodeId::replica(0, 1), 8}};
  const LabMemory lab{nodes};
  lab.impairment(1) = Impairment::cut();
  lab.set_route(nodes[0], nodes[2], {.impairment = 1});
  lab.set_route(nodes[2], nodes[1], {.copy_to_forger = true});
  lab.controls(nodes[2]).forger = forger.address();

  const auto delivered_and_copied = [&](Instance from, Instance to) {
    lab.send(socket, from, lab.route(from, to), socket.address(), payload);
    forger.await(true_now() + 20ms);
    return std::pair<int, int>(socket.receive(inbox).size(), forger.receive(inbox).size());
  };
  EXPECT_EQ(delivered_and_copied(nodes[0], nodes[2]), std::pair(0, 0));
  EXPECT_EQ(delivered_and_copied(nodes[2], nodes[0]), std::pair(1, 0));
  EXPECT_EQ(delivered_and_copied(nodes[2], nodes[1]), std::pair(1, 1));
  EXPECT_EQ(delivered_and_copied(nodes[2], nodes[3]), std::pair(1, 0));
  EXPECT_EQ(delivered_and_copied(nodes[1], nodes[2]), std::pair(1, 0));
}

TEST(LabMemory, DropsWhatAMachinesLinkCannotCarry) {
  std::array<UdpSocket, 3> sockets{UdpSocket{any_port}, UdpSocket{any_port}, UdpSocket{any_port}};
  const Instance node{NodeId::gateway(0)};
  const LabMemory lab{{node}};
  constexpr double mbit_s = 0.001;  // so a link takes its burst of 4,000 bytes, and then nothing
  lab.limit_rates(mbit_s, {sockets[0].address(), sockets[1].address(), sockets[2].address()});
  Inbox inbox;
  const auto arrivals = [&](std::size_t from, std::size_t to) {
    const std::array<std::byte, 900> datagram{};
    for (int sent = 0; sent < 3; ++sent) {
      lab.send(sockets.at(from), node, {.impairment = 1}, sockets.at(to).address(), datagram);
    }
    sleep_until(true_now() + 20ms);
    return sockets.at(to).receive(inbox).size();
  };
  EXPECT_EQ(arrivals(0, 1), 3U);
  EXPECT_EQ(arrivals(0, 2), 1U);  // the sender's link is full
  EXPECT_EQ(arrivals(2, 1), 1U);  // and now the receiver's
  EXPECT_EQ(arrivals(1, 0), 3U);  // but not in the other direction
}

TEST(DelayQueue, GivesABacklogInTheOrderInWhichItWasDue) {
  UdpSocket socket{any_port};
  sleep_until(true_now() + 100ms);  // the kernel turns stamping on in the background
  DelayQueue queue{100};
  Inbox inbox;
  const auto send = [&](int number, Duration delay) {
    send_delayed(socket, socket.address(), std::array{static_cast<std::byte>(number)}, delay);
  };
  send(99, 1h);
  send(40, 500ms);
  for (int number = 0; number < 40; ++number) send(number, number % 2 * 1ns);
  std::this_thread::sleep_for(510ms);

  int next = 0;
  for (const std::size_t size : {16U, 16U, 9U, 0U}) {
    const auto arrivals = queue.receive(socket, inbox);
    EXPECT_EQ(arrivals.size(), size);
    for (const ReceivedDatagram& arrival : arrivals)
      EXPECT_EQ(static_cast<int>(arrival.bytes[0]), next++);
  }
  EXPECT_GT(queue.next_due(), true_now() + 59min);
}

TEST(DelayQueue, LosesWhatItHasNoRoomForAndThenCarriesOn) {
  UdpSocket socket{any_port};
  sleep_until(true_now() + 100ms);  // the kernel turns stamping on in the background
  DelayQueue queue{2};
  Inbox inbox;
  for (int round = 0; round < 2; ++round) {
    for (int sent = 0; sent < 3; ++sent) send_delayed(socket, socket.address(), payload, 1ns);
    std::this_thread::sleep_for(20ms);
    EXPECT_EQ(queue.receive(socket, inbox).size(), 2U);
  }
}

TEST(Port, OutsideADrillTakesADelayedDatagramForJunk) {
  LinkedPair pair;
  Port port{{any_port}, 1, nullptr};
  pair.link(pair.receiver, port.links());
  Inboxes inboxes;
  send_delayed(UdpSocket{any_port}, port.address(), pair.envelope(), 1ns);
  port.read(inboxes, 1, [](const UnpackedFrame&, TrueTime) { ADD_FAILURE(); });
  EXPECT_EQ(port.links().take_counts(pair.receiver).malformed, 1U);
}

class TwoNetworks : public testing::Test {
 protected:
  TwoNetworks() {
    pair.link(pair.receiver, port.links());
    sleep_until(true_now() + 100ms);  // the kernel turns stamping on in the background
  }

  static constexpr std::uint32_t second_ip = any_port.ip + 1;
  LinkedPair pair;
  Port port{{any_port, second_ip}, 1, nullptr};
  const UdpSocket sender{any_port};
};

TEST_F(TwoNetworks, APortKeepsTheCopyThatCameFirstOnEither) {
  const auto envelope = pair.envelope();
  sender.send({second_ip, port.address().port}, envelope);
  sleep_until(true_now() + 10ms);
  const TrueTime between = true_now();
  sender.send(port.address(), envelope);

  Inboxes inboxes;
  std::vector<TrueTime> arrivals;
  port.read(inboxes, 16, [&](const UnpackedFrame&, TrueTime at) { arrivals.push_back(at); });
  ASSERT_EQ(arrivals.size(), 1U);
  EXPECT_LT(arrivals.front(), between - 5ms);
}

std::optional<std::size_t> last_body_size_read_by(Port& port) {
  Inboxes inboxes;
  std::optional<std::size_t> size;
  port.read_fresh(inboxes, [&](const UnpackedFrame& frame, TrueTime) {
    size = LinkedPair::body_of(frame).size();
  });
  return size;
}

TEST(Port, OfALargeStationReadsAllTheVotesOfACycleAtOnce) {
  constexpr std::size_t turbines = 100;
  LinkedPair pair;
  Port port{{any_port}, turbines, nullptr};
  pair.link(pair.receiver, port.links());
  const UdpSocket sender{any_port};
  for (std::size_t left = turbines * replicas_per_unit; left > 0; --left) {
    sender.send(port.address(), pair.envelope(left == 1 ? 1 : 0));
  }
  EXPECT_EQ(last_body_size_read_by(port), 1U);
}

TEST_F(TwoNetworks, AFloodOnOneHoldsUpNothingOnTheOther) {
  for (int sent = 0; sent < 400; ++sent) sender.send(port.address(), payload);
  for (std::size_t body_bytes = 1; body_bytes <= 50; ++body_bytes) {
    sender.send({second_ip, port.address().port}, pair.envelope(body_bytes));
  }
  EXPECT_EQ(last_body_size_read_by(port), 50U);
}

TEST(Port, ReadsAFloodOnOneOfTwoNetworksOnlySoFast) {
  constexpr std::uint64_t junk = 400;
  Port port{{any_port, any_port.ip + 1}, 1, nullptr};
  const UdpSocket sender{any_port};
  last_body_size_read_by(port);
  for (std::uint64_t sent = 0; sent < junk; ++sent) sender.send(port.address(), payload);
  const TrueTime began = true_now();
  std::uint64_t read = 0;
  while (read < junk && true_now() < began + 10s) {
    last_body_size_read_by(port);
    read += port.links().take_counts({}).malformed;
  }
  EXPECT_EQ(read, junk);
  EXPECT_GE(true_now() - began, 1ms);
}

TEST_F(TwoNetworks, AFloodOnOneIsReadMoreSlowlyWhileTheOtherServes) {
  constexpr std::uint64_t junk = 400;
  last_body_size_read_by(port);
  for (std::uint64_t sent = 0; sent < junk; ++sent) sender.send(port.address(), payload);
  sender.send({second_ip, port.address().port}, pair.envelope());
  const TrueTime began = true_now();
  std::uint64_t read = 0;
  const TrueTime stalled = began + 50ms;
  while (read < junk && true_now() < stalled) {
    last_body_size_read_by(port);
    read += port.links().take_counts({}).malformed;
  }
  EXPECT_GE(true_now() - began, 6ms);
}

TEST(Port, OpensWhileOneOfItsTwoAddressesIsMissingButNotBoth) {
  constexpr std::uint32_t missing = 0xc633'6401;  // 198.51.100.1, which is kept for examples
  EXPECT_NO_THROW(require_free({any_port, missing}));
  EXPECT_NO_THROW(require_free({{missing}, any_port.ip}));
  EXPECT_NO_THROW((Port{{{missing}, any_port.ip}, 1, nullptr}));
  EXPECT_THROW(require_free({{missing}, missing + 1}), AddressMissing);
}

TEST(Port, OpensWhileItsPortIsTakenOnOneNetworkButNotOnBoth) {
  const UdpSocket squatter{any_port};
  const auto [taken_ip, port] = squatter.address();
  const std::uint32_t other_ip = taken_ip + 1;
  for (const PortAddress& address :
       {PortAddress{{taken_ip, port}, other_ip}, PortAddress{{other_ip, port}, taken_ip}}) {
    EXPECT_NO_THROW(require_free(address));
    EXPECT_NO_THROW((Port{address, 1, nullptr}));
  }
  const UdpSocket second_squatter{{other_ip, port}};
  EXPECT_ANY_THROW(require_free({squatter.address(), other_ip}));
  EXPECT_ANY_THROW((Port{{squatter.address(), other_ip}, 1, nullptr}));
}

TEST(UdpSocket, TakesItsAddressOnceThatIsFree) {
  auto squatter = std::make_unique<UdpSocket>(any_port);
  UdpSocket socket{squatter->address(), IfMissing::await};
  EXPECT_FALSE(socket.is_bound());
  squatter.reset();
  Inbox inbox;
  socket.receive(inbox);
  socket.send(socket.address(), std::vector<std::byte>(1));
  socket.await(true_now() + 10s);
  EXPECT_EQ(socket.receive(inbox).size(), 1U);
}

TEST(UdpSocket, MarksItsDatagramsAsExpedited) {
  const UdpSocket socket{any_port};
  int service = 0;
  socklen_t size = sizeof service;
  ::getsockopt(socket.descriptor(), IPPROTO_IP, IP_TOS, &service, &size);
  EXPECT_EQ(service / 4, 46);
}

}  // namespace
}  // namespace tidal::os
