#include "gateway/server/serve.hpp"

#include <sys/stat.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <cstdlib>
#include <fstream>

#include "core/base/hash.hpp"
#include "gateway/http/server.hpp"
#include "gateway/modbus/server.hpp"
#include "gateway/orders/known_laws.hpp"
#include "gateway/server/api.hpp"
#include "gateway/server/tls_transport.hpp"
#include "os/clocks.hpp"
#include "os/law_guard.hpp"
#include "os/port.hpp"
#include "os/record_ring.hpp"
#include "os/system.hpp"
#include "os/this_build.hpp"
#include "record/records.hpp"
#include "site/idle_hosts.hpp"

namespace tidal::gateway {
namespace {

// The port is polled, not read as datagrams come. 400 turbines send 12,000 reports a second, and
// waking for each would cost the sending controllers CPU time too. A poll costs tens of
// microseconds even if it finds nothing.
Duration poll_period(Duration cycle) { return std::clamp<Duration>(cycle / 5, 1ms, 2ms); }
// A datagram may hold 50 reports. Calls are served before any more are read, so that neither a
// backlog nor a flood starves the HTTP side.
constexpr std::size_t datagrams_per_poll = 64;
constexpr std::size_t datagrams_before_an_order = 1024;

constexpr Duration totals_period = 100ms;  // short, as a gateway records nothing when it is ended

// How long it serves on once told to stop. The shorter lets it read what has already reached its
// connections, and the longer bounds the wait for clients and for its own disk.
constexpr Duration shortest_shutdown = 20ms;
constexpr Duration longest_shutdown = 2s;

// An order to every turbine may list each one's number, expiry, known stops, revision, generation
// and limit. Those take at most 80 bytes, which leaves room for the farm to grow by half.
std::size_t most_body_bytes(std::size_t turbines) {
  return std::max(HttpLimits{}.body_bytes, 128 * turbines);
}

std::vector<NetworkAddresses> addresses_of_gateways(const Schedule& schedule) {
  std::vector<NetworkAddresses> all;
  std::ranges::transform(schedule.gateways, std::back_inserter(all),
                         std::bind_front(&Schedule::on_each_network, &schedule));
  return all;
}

// Names the clock that GatewayServer::now reads, or is 0 if the kernel does not say. A time
// namespace shifts that clock, and so counts as another boot.
BootId boot_of_this_machine() {
  std::string boot;
  std::string offsets;
  if (!(std::ifstream{"/proc/sys/kernel/random/boot_id"} >> boot)) return 0;
  std::getline(std::ifstream{"/proc/self/timens_offsets"}, offsets, '\0');
  boot += offsets;
  const auto hash = static_cast<std::uint64_t>(hash_bytes(std::as_bytes(std::span{boot})));
  return static_cast<BootId>(hash >> (64 - exact_json_bits));
}

class GatewayServer : public EventLoop {
 public:
  GatewayServer(const os::GatewayArgs& args, const os::ChildContext& context)
      : context_(context),
        library_watch_(watch_libraries(args.laws_folder)),
        self_(NodeId::gateway(args.index)),
        records_(context.ring(args.records)),
        port_(os::PortAddress::of({self_}, args.schedule), 1, context.lab()),
        gateway_(
            gateway_node_config_of(args.index, args.schedule, args.peers, os::installed_laws()),
            incarnation_,
            os::these_formats(context.lab() != nullptr ? &context.lab()->controls({self_})
                                                       : nullptr)),
        prober_(addresses_of_gateways(args.schedule).at(args.index), gateway_.view().stale_after()),
        api_(gateway_, *this,
             {args.index, args.schedule, args.token, args.data_folder, context.demo(),
              std::bind_front(&GatewayServer::ask_gateway, this), HashCost::full, args.names,
              std::bind_front(&GatewayServer::post_webhook, this),
              [this](HostId host) { return prober_.is_running(host, os::true_now()); },
              boot_of_this_machine()}),
        transport_(io_, addresses_of_gateways(args.schedule), args.index, args.token,
                   std::bind_front(&Api::answer_gateway, &api_)),
        server_(
            io_, args.schedule.config.gateways.at(args.index).http_address,
            args.schedule.config.gateways.at(args.index).http_port,
            [this](const HttpRequest& request, const Respond& respond) {
              serve_call(request, respond);
              if (request.method != "GET") advance_soon();
            },
            {.body_bytes = most_body_bytes(args.schedule.config.turbines)}, args.certificate) {
    server_.tell_of_too_large(
        [this](const HttpRequest& request) { api_.handle(request, [](const HttpResponse&) {}); });
    server_.tell_of_connections(std::bind_front(&Api::open_connection, &api_));
    serve_modbus(args.schedule.config.gateways.at(args.index).modbus);
    probe_idle_hosts(args);
  }

  // An exception that gets here comes from a library's handler for one connection, which ends with
  // it. The gateway's own turns are noexcept, as its state could not be trusted after one.
  void run() {
    poll();
    while (!io_.stopped()) {
      try {
        io_.run();
      } catch (const std::exception& error) {
        log_error(std::string{"a connection failed: "} + error.what());
      }
    }
  }

  void post(std::function<void()> task) override {
    // NOLINTNEXTLINE(bugprone-exception-escape): see `run`
    boost::asio::post(io_, [this, task = std::move(task)]() noexcept {
      task();
      advance_soon();
    });
  }
  // The same as local(os::true_now()), in one call and not three.
  [[nodiscard]] LocalTime now() const override {
    timespec since_boot{};
    ::clock_gettime(CLOCK_BOOTTIME, &since_boot);
    return LocalTime{os::to_duration(since_boot)};
  }
  [[nodiscard]] UtcTime utc() const override {
    return std::chrono::floor<UtcTime::duration>(std::chrono::system_clock::now());
  }

 private:
  void serve_modbus(const ModbusConfig& config) {
    if (config.port == 0) return;
    device_.emplace(gateway_.view(), std::bind_front(&GatewayServer::serve_call, this),
                    config.writes_as, std::bind_front(&Api::record_refusal, &api_));
    modbus_.emplace(
        io_, config.address, config.port,
        [this](const auto& request, const auto& master, LocalTime arrived, const auto& reply) {
          device_->handle(request, master.address, arrived, now(), reply, master.has_left,
                          master.connection);
        },
        std::bind_front(&modbus::Device::scope_of, &*device_),
        std::bind_front(&modbus::Device::audit_refusal, &*device_));
    modbus_->tell_of_connections(std::bind_front(&Api::open_connection, &api_));
  }

  // An order may follow a stop at once, so read the report of that stop now and not at the next
  // poll.
  void serve_call(const HttpRequest& request, const Respond& respond) {
    if (request.method == "POST") read_port(datagrams_before_an_order);
    api_.handle(request, respond);
  }

  void read_port(std::size_t most_datagrams) {
    port_.read(inboxes_, most_datagrams,
               [this](const os::ReceivedDatagram& datagram, NetworkIndex network) {
                 return os::deliver(gateway_, datagram.bytes, local(datagram.at), network);
               });
  }

  // A drill's hosts answer no probes.
  void probe_idle_hosts(const os::GatewayArgs& args) {
    if (context_.lab() == nullptr) prober_.follow(args.schedule, args.keys, os::true_now());
  }

  void follow(os::GatewayArgs args) {
    probe_idle_hosts(args);
    gateway_.relink(gateway_node_config_of(args.index, args.schedule, std::move(args.peers),
                                           os::installed_laws()));
    api_.follow(std::move(args.schedule), std::move(args.names));
  }

  void poll() noexcept {  // NOLINT(bugprone-exception-escape): see `run`
    if (context_.has_new_args()) follow(context_.args<os::GatewayArgs>());
    read_port(datagrams_per_poll);
    prober_.poll(inboxes_.front(), os::true_now());
    if (os::true_now() >= totals_recorded_ + totals_period) record_totals();
    if (os::termination_requested()) shut_down();
    const LocalTime wake = advance();
    const Duration period = port_.is_flooded() ? 0ns : poll_period(gateway_.view().cycle_length());
    timer_.expires_after(std::min(wake - now(), period));
    timer_.async_wait([this](boost::system::error_code) { poll(); });
  }

  // An order is answered before its audit entry is synced, and the other gateways may be stopping
  // too. So it waits for its own disk. That disk may be about to be replaced, so it also waits for
  // the gateways that stay.
  void shut_down() {
    if (!closed_at_) {
      closed_at_ = now();
      server_.close();
      if (modbus_) modbus_->close();
      api_.leave();
    }
    const bool is_idle =
        server_.is_idle() && (!modbus_ || modbus_->is_idle()) && api_.has_synced_own_entries();
    if (now() - *closed_at_ < (is_idle ? shortest_shutdown : longest_shutdown)) return;
    const Departure departure = api_.departure();
    if (departure == Departure::under_way) return;
    std::_Exit(departure == Departure::failed ? EXIT_FAILURE : EXIT_SUCCESS);
  }

  void ask_gateway(std::uint16_t gateway, std::string message,
                   std::function<void(const std::string&)> replied) {
    transport_.send(gateway, std::move(message),
                    // NOLINTNEXTLINE(bugprone-exception-escape): see `run`
                    [this, replied = std::move(replied)](const std::string& reply) noexcept {
                      replied(reply);
                      advance_soon();
                    });
  }

  void post_webhook(OutgoingPost post, const PostEnded& ended) {
    webhook_worker_.run([post = std::move(post)] { return send_post(post); }, ended, ended);
  }

  // After whatever else is ready. So the busier the loop is, the more events share one turn, one
  // commit and one datagram.
  void advance_soon() {
    if (std::exchange(is_advance_posted_, true)) return;
    boost::asio::post(io_, [this]() noexcept {
      is_advance_posted_ = false;
      advance();
    });
  }

  LocalTime advance() {
    if (device_) device_->advance(now());
    api_.advance();
    const LocalTime wake = gateway_.advance(now());
    while (const auto datagram = gateway_.transmit(now()))
      bytes_sent_ += port_.send(self_, *datagram);
    api_.advance();
    return wake;
  }

  void record_totals() {
    totals_recorded_ = os::true_now();
    const Entry entry{totals_recorded_, self_,
                      TrafficTotals{incarnation_, gateway_.traffic(), {.bytes_sent = bytes_sent_}}};
    records_.push(Encoded<Entry>{entry}.bytes());
  }

  const os::ChildContext& context_;
  std::jthread library_watch_;
  NodeId self_;
  Incarnation incarnation_ = os::random_incarnation();
  os::RecordRing records_;
  TrueTime totals_recorded_;
  std::uint64_t bytes_sent_ = 0;
  std::optional<LocalTime> closed_at_;
  bool is_advance_posted_ = false;
  boost::asio::io_context io_{1};
  boost::asio::steady_timer timer_{io_};
  os::Port port_;
  os::Inboxes inboxes_;
  Gateway gateway_;
  IdleHostProber prober_;
  Api api_;
  TlsTransport transport_;
  HttpServer server_;
  std::optional<modbus::Device> device_;
  std::optional<modbus::Server> modbus_;
  Worker webhook_worker_{*this};
};

}  // namespace

void serve(const os::ChildContext& context) {
  ::umask(S_IRWXG | S_IRWXO);  // its files hold the hashes of passwords
  os::catch_termination();
  const auto args = context.args<os::GatewayArgs>();
  GatewayServer{args, context}.run();
}

}  // namespace tidal::gateway
