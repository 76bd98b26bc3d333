#include <gtest/gtest.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <thread>

#include "core/wire/header.hpp"
#include "os/clocks.hpp"
#include "os/port.hpp"

namespace tidal::os {
namespace {

constexpr Address any_port{INADDR_LOOPBACK, 0};
constexpr std::array<std::byte, 3> payload{std::byte{1}, std::byte{2}, std::byte{3}};

// It looks like a frame, and is told from others by the size of its body.
std::vector<std::byte> frame_with(std::size_t body_bytes) {
  return std::vector(header_and_tag_bytes + body_bytes, std::byte{frame_mark});
}

// Reads as a node would, to which only such frames are of use.
struct Reader {
  bool operator()(const ReceivedDatagram& datagram, NetworkIndex /*network*/) const {
    const bool is_frame = datagram.bytes.front() == std::byte{frame_mark};
    if (is_frame) body_sizes.push_back(datagram.bytes.size() - header_and_tag_bytes);
    junk += is_frame ? 0 : 1;
    return is_frame;
  }

  const Reader& read(Port& port) {
    port.read_fresh(inboxes, *this);
    return *this;
  }

  Inboxes inboxes;
  mutable std::vector<std::size_t> body_sizes;
  mutable std::uint64_t junk = 0;
};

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
    Port port{{any_port}, 1, nullptr};
    const UdpSocket sender{any_port};
    const auto send = [&](std::size_t bytes) { sender.send(port.address(), frame_with(bytes)); };
    const auto pause = [&] {
      for (int sent = 0; sent < 1000; ++sent) send(1);
      sleep_until(true_now() + 600ms);
    };
    Reader reader;
    sleep_until(true_now() + 100ms);  // the kernel turns stamping on in the background
    send(1);
    port.read_fresh(reader.inboxes, [&](const ReceivedDatagram&, NetworkIndex) {
      if (is_in_read) pause();
      return true;
    });
    if (!is_in_read) pause();

    reader.read(port);
    send(2);
    EXPECT_EQ(reader.read(port).body_sizes.back(), 2U) << is_in_read;
  }
}

TEST(APort, ThatFiltersJunkIsGivenOnlyWhatCouldBeAFrame) {
  Port port{{any_port}, 1, nullptr};
  port.filter_junk();
  const UdpSocket sender{any_port};
  constexpr std::size_t longest = limits::datagram_bytes - header_and_tag_bytes;
  for (const auto& junk : {std::vector(header_and_tag_bytes - 1, std::byte{frame_mark}),
                           std::vector<std::byte>(200), frame_with(2 * longest)}) {
    sender.send(port.address(), junk);
  }
  send_delayed(sender, port.address(), frame_with(1), 1ns);  // as only a drill may
  for (const std::size_t size : {std::size_t{0}, longest})
    sender.send(port.address(), frame_with(size));
  Reader reader;
  EXPECT_EQ(reader.read(port).body_sizes, (std::vector<std::size_t>{0, longest}));
  EXPECT_EQ(reader.junk, 0U);
}

TEST(APort, TellsABacklogOfFramesFromAFloodOfJunk) {
  for (const bool is_junk : {false, true}) {
    Port port{{any_port}, 1, nullptr};
    Reader reader;
    reader.read(port);
    const UdpSocket sender{any_port};
    const std::vector<std::byte> frame = frame_with(1);
    for (int sent = 0; sent < 300; ++sent)
      sender.send(port.address(), is_junk ? Bytes{payload} : frame);
    port.read(reader.inboxes, 256, reader);
    EXPECT_TRUE(port.is_flooded());
    EXPECT_EQ(port.has_backlog(), !is_junk);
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
  Port port{{any_port}, 1, nullptr};
  send_delayed(UdpSocket{any_port}, port.address(), frame_with(1), 1ns);
  EXPECT_EQ(Reader{}.read(port).junk, 1U);
}

class TwoNetworks : public testing::Test {
 protected:
  TwoNetworks() {
    sleep_until(true_now() + 100ms);  // the kernel turns stamping on in the background
  }

  static constexpr std::uint32_t second_ip = any_port.ip + 1;
  Port port{{any_port, second_ip}, 1, nullptr};
  const UdpSocket sender{any_port};
  Reader reader;
};

TEST_F(TwoNetworks, APortGivesFirstTheCopyThatCameFirstOnEither) {
  sender.send({second_ip, port.address().port}, frame_with(1));
  sleep_until(true_now() + 10ms);
  const TrueTime between = true_now();
  sender.send(port.address(), frame_with(1));

  std::vector<std::pair<NetworkIndex, TrueTime>> arrivals;
  port.read(reader.inboxes, 16, [&](const ReceivedDatagram& datagram, NetworkIndex network) {
    arrivals.emplace_back(network, datagram.at);
    return true;
  });
  ASSERT_EQ(arrivals.size(), 2U);
  EXPECT_EQ(arrivals.front().first, 1);
  EXPECT_LT(arrivals.front().second, between - 5ms);
}

TEST_F(TwoNetworks, APortWakesForADatagramOnEither) {
  for (const std::uint32_t ip : {any_port.ip, second_ip}) {
    sender.send({ip, port.address().port}, frame_with(1));
    const TrueTime limit = true_now() + 10s;
    port.await(limit);
    EXPECT_LT(true_now(), limit);
    reader.read(port);
  }
}

TEST(Port, OfALargeStationReadsAllTheVotesOfACycleAtOnce) {
  constexpr std::size_t turbines = 100;
  Port port{{any_port}, turbines, nullptr};
  const UdpSocket sender{any_port};
  for (std::size_t left = turbines * replicas_per_unit; left > 0; --left) {
    sender.send(port.address(), frame_with(left == 1 ? 1 : 0));
  }
  EXPECT_EQ(Reader{}.read(port).body_sizes.back(), 1U);
}

TEST_F(TwoNetworks, AFloodOnOneHoldsUpNothingOnTheOther) {
  for (int sent = 0; sent < 400; ++sent) sender.send(port.address(), payload);
  for (std::size_t body_bytes = 1; body_bytes <= 50; ++body_bytes) {
    sender.send({second_ip, port.address().port}, frame_with(body_bytes));
  }
  EXPECT_EQ(reader.read(port).body_sizes.size(), 50U);
}

TEST(Port, ReadsAFloodOnOneOfTwoNetworksOnlySoFast) {
  constexpr std::uint64_t junk = 400;
  Port port{{any_port, any_port.ip + 1}, 1, nullptr};
  const UdpSocket sender{any_port};
  Reader reader;
  reader.read(port);
  for (std::uint64_t sent = 0; sent < junk; ++sent) sender.send(port.address(), payload);
  const TrueTime began = true_now();
  while (reader.junk < junk && true_now() < began + 10s) reader.read(port);
  EXPECT_EQ(reader.junk, junk);
  EXPECT_GE(true_now() - began, 1ms);
}

TEST_F(TwoNetworks, AFloodOnOneIsReadMoreSlowlyWhileTheOtherServes) {
  constexpr std::uint64_t junk = 400;
  reader.read(port);
  for (std::uint64_t sent = 0; sent < junk; ++sent) sender.send(port.address(), payload);
  sender.send({second_ip, port.address().port}, frame_with(0));
  const TrueTime began = true_now();
  const TrueTime stalled = began + 50ms;
  while (reader.junk < junk && true_now() < stalled) reader.read(port);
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
