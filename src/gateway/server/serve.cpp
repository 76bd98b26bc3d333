#include "gateway/server/serve.hpp"

#include <sys/stat.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <cstdlib>

#include "gateway/api/api.hpp"
#include "gateway/modbus/server.hpp"
#include "gateway/server/gateway_link.hpp"
#include "gateway/server/http_server.hpp"
#include "os/clocks.hpp"
#include "os/port.hpp"
#include "os/record_ring.hpp"
#include "os/system.hpp"
#include "os/this_build.hpp"
#include "record/records.hpp"

namespace tidal::gateway {
namespace {

// The port is read on a beat, not as datagrams come. 400 turbines send 12,000 reports a second, and
// waking for each would be paid for by the controllers that send them too.
constexpr Duration beat = 1ms;
constexpr int inboxes_per_beat = 32;  // so that a flood cannot starve the HTTP side

constexpr Duration totals_period = 100ms;  // short, as a gateway is ended without a last word

// Once told to stop. The least lets it read what has already reached its connections, and the most
// is within what its supervisor allows.
constexpr Duration shortest_farewell = 20ms;
constexpr Duration longest_farewell = 2s;

class Shell : public Loop {
 public:
  Shell(const os::GatewayArgs& args, const os::ChildContext& context)
      : context_(context),
        self_(NodeId::gateway(args.index)),
        records_(context.ring(args.records)),
        port_({self_}, args.schedule.gateways.at(args.index), context.lab()),
        gateway_(gateway_node_config_of(args.index, args.schedule, args.peers), incarnation_,
                 os::these_formats(context.lab() != nullptr ? &context.lab()->controls({self_})
                                                            : nullptr)),
        api_(gateway_, *this,
             {args.index, args.schedule, args.token, args.data_folder, context.demo(),
              std::bind_front(&Shell::ask_gateway, this)}),
        link_(io_, args.schedule.gateways, args.index, args.token,
              std::bind_front(&Api::answer_gateway, &api_)),
        server_(
            io_, args.schedule.config.gateways.at(args.index).http_address,
            args.schedule.config.gateways.at(args.index).http_port,
            [this](const HttpRequest& request, const Respond& respond) {
              serve_call(request, respond);
              act();
            },
            {}, args.certificate) {
    serve_modbus(args.schedule.config.gateways.at(args.index).modbus);
  }

  void run() {
    on_beat();
    io_.run();
  }

  void post(std::function<void()> task) override {
    boost::asio::post(io_, [this, task = std::move(task)] {
      task();
      act();
    });
  }
  [[nodiscard]] LocalTime now() const override { return local(os::true_now()); }
  [[nodiscard]] UtcTime utc() const override {
    return std::chrono::floor<UtcTime::duration>(std::chrono::system_clock::now());
  }

 private:
  void serve_modbus(const ModbusConfig& config) {
    if (config.port == 0) return;
    device_.emplace(gateway_.view(), std::bind_front(&Shell::serve_call, this), config.writes_as);
    modbus_.emplace(
        io_, config.address, config.port,
        [this](const auto& request, const auto& from, LocalTime arrived, const auto& reply) {
          device_->handle(request, from, arrived, now(), reply);
        });
  }

  // An order may follow at once on a stop, the news of which must not be left for the next beat.
  void serve_call(const HttpRequest& request, const Respond& respond) {
    if (request.method == "POST") read_port();
    api_.handle(request, respond);
  }

  void read_port() {
    for (int round = 0; round < inboxes_per_beat; ++round) {
      const std::span<const os::ReceivedDatagram> arrivals = port_.receive(inbox_);
      for (const os::ReceivedDatagram& arrival : arrivals) {
        gateway_.receive(arrival.bytes, local(arrival.at));
      }
      if (arrivals.size() < os::Inbox::capacity) break;
    }
  }

  void follow(os::GatewayArgs args) {
    gateway_.relink(gateway_node_config_of(args.index, args.schedule, std::move(args.peers)));
    api_.follow(std::move(args.schedule));
  }

  void on_beat() {
    if (context_.has_new_args()) follow(context_.args<os::GatewayArgs>());
    read_port();
    if (os::true_now() >= totals_recorded_ + totals_period) record_totals();
    if (os::termination_requested()) wind_down();
    const LocalTime wake = act();
    timer_.expires_after(std::min(wake - now(), beat));
    timer_.async_wait([this](boost::system::error_code) { on_beat(); });
  }

  // All that it has confirmed is on disk, so it need not wait for threads that a disk may hold up.
  void wind_down() {
    if (!closed_at_) {
      closed_at_ = now();
      server_.close();
      if (modbus_) modbus_->close();
    }
    const bool is_idle = server_.is_idle() && (!modbus_ || modbus_->is_idle());
    if (now() - *closed_at_ >= (is_idle ? shortest_farewell : longest_farewell)) {
      std::_Exit(EXIT_SUCCESS);
    }
  }

  void ask_gateway(std::uint16_t gateway, std::string message,
                   std::function<void(const std::string&)> replied) {
    link_.send(gateway, std::move(message),
               [this, replied = std::move(replied)](const std::string& reply) {
                 replied(reply);
                 act();
               });
  }

  LocalTime act() {
    api_.advance();
    const LocalTime wake = gateway_.advance(now());
    while (const auto datagram = gateway_.transmit(now())) port_.send(*datagram);
    api_.advance();
    return wake;
  }

  void record_totals() {
    totals_recorded_ = os::true_now();
    const Entry entry{totals_recorded_, self_, TrafficTotals{incarnation_, gateway_.traffic()}};
    records_.push(Encoded<Entry>{entry}.bytes());
  }

  const os::ChildContext& context_;
  NodeId self_;
  Incarnation incarnation_ = os::random_incarnation();
  os::RecordRing& records_;
  TrueTime totals_recorded_;
  std::optional<LocalTime> closed_at_;
  boost::asio::io_context io_{1};
  boost::asio::steady_timer timer_{io_};
  os::Port port_;
  os::Inbox inbox_;
  Gateway gateway_;
  Api api_;
  GatewayLink link_;
  HttpServer server_;
  std::optional<modbus::Device> device_;
  std::optional<modbus::Server> modbus_;
};

}  // namespace

void serve(const os::ChildContext& context) {
  ::umask(S_IRWXG | S_IRWXO);  // its files hold the hashes of passwords
  os::catch_termination();
  const auto args = context.args<os::GatewayArgs>();
  Shell{args, context}.run();
}

}  // namespace tidal::gateway
