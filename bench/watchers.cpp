// How old is the data that operators see, when many of them watch the live stream?
//
// This runs a drill while readers of one gateway's stream note when each frame reaches them. The
// gateway's own estimates play no part: each turbine's values in a frame are looked up in the
// plant's records, which say when it measured them.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>
#include <csignal>
#include <cstdio>
#include <deque>
#include <filesystem>
#include <future>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>
#include <numeric>

#include "client/client.hpp"
#include "core/base/time.hpp"
#include "lab/drill/drill.hpp"
#include "lab/scenario/scenario.hpp"
#include "os/clocks.hpp"
#include "record/record_reader.hpp"
#include "site/secrets.hpp"

namespace tidal::bench {
namespace {

struct FrameArrival {
  std::int64_t frame = 0;  // its utc_ms
  TrueTime at;
};

struct ReceivedFrames {
  std::map<std::int64_t, std::string> frames;  // all readers get the same, so each is kept once
  std::vector<std::vector<FrameArrival>> readers;
  TrueTime ended;
};

class StreamReaders {
 public:
  // They all go to the first gateway, as they would when it is the last one left.
  StreamReaders(const gateway::Access& access, std::size_t readers);
  ~StreamReaders() { io_.stop(); }

  ReceivedFrames finish();

 private:
  struct Reader {
    boost::asio::ip::tcp::socket socket;
    std::string unread;
  };

  void connect(const gateway::Access& access, std::size_t readers);
  void read_frame(std::size_t index);

  boost::asio::io_context io_{1};
  std::deque<Reader> readers_;
  ReceivedFrames received_;
  std::future<void> thread_;
};

namespace asio = boost::asio;

// Connecting must not hold up the drill, or its figures would cover another span of time.
StreamReaders::StreamReaders(const gateway::Access& access, std::size_t readers)
    : thread_(std::async(std::launch::async, [this, access, readers] {
        connect(access, readers);
        io_.run();
      })) {}

void StreamReaders::connect(const gateway::Access& access, std::size_t readers) {
  const std::string& url = access.gateways.front();
  const std::string host = url.substr(url.find("//") + 2);
  const std::size_t colon = host.find(':');
  const auto endpoints =
      asio::ip::tcp::resolver{io_}.resolve(host.substr(0, colon), host.substr(colon + 1));
  const std::string request =
      fmt::format("GET /api/v1/stream HTTP/1.1\r\nHost: {}\r\nAuthorization: Bearer {}\r\n\r\n",
                  host, access.token);
  received_.readers.resize(readers);
  for (std::size_t index = 0; index < readers; ++index) {
    Reader& reader = readers_.emplace_back(Reader{asio::ip::tcp::socket{io_}});
    asio::connect(reader.socket, endpoints);
    asio::write(reader.socket, asio::buffer(request));
    read_frame(index);
  }
}

ReceivedFrames StreamReaders::finish() {
  io_.stop();
  thread_.get();
  received_.ended = os::true_now();
  return std::move(received_);
}

void StreamReaders::read_frame(std::size_t index) {
  Reader& reader = readers_[index];
  const auto take = [this, index, &reader](boost::system::error_code error, std::size_t size) {
    if (error) return;  // its last frame then grows old, which the figures show
    constexpr std::string_view opening = R"({"utc_ms":)";
    if (const std::size_t start = reader.unread.find(opening); start < size) {
      const std::int64_t frame = std::stoll(reader.unread.substr(start + opening.size(), 20));
      received_.readers[index].push_back({frame, os::true_now()});
      received_.frames.try_emplace(frame, reader.unread, start, size - start);
    }
    reader.unread.erase(0, size);
    read_frame(index);
  };
  asio::async_read_until(reader.socket, asio::dynamic_buffer(reader.unread), "\n\n", take);
}

using Json = nlohmann::json;
using Samples = std::map<TrueTime, Sensors>;

constexpr Duration oldest = 2s;

class Histogram {
 public:
  void add(Duration age) { ++counts_.at(std::min(age, oldest) / 1ms); }

  // Rounded up.
  [[nodiscard]] std::size_t quantile_ms(double share) const {
    double left = share * std::accumulate(counts_.begin(), counts_.end(), 0.0);
    std::size_t ms = 0;
    while (left > 0) left -= counts_.at(ms++);
    return ms;
  }

 private:
  std::array<double, oldest / 1ms + 1> counts_{};
};

// Of several samples with these values, the earliest.
TrueTime when_measured(const Samples& samples, const Json& columns, std::size_t turbine,
                       TrueTime arrived) {
  const auto shown = [&](const char* name) { return columns.at(name).at(turbine); };
  const std::array values{shown("flow_mm_s"), shown("speed_urad_s"), shown("pitch_mdeg"),
                          shown("power_w")};
  const auto end = samples.upper_bound(arrived);
  const auto found = std::find_if(samples.lower_bound(arrived - oldest), end, [&](const auto& it) {
    const Sensors& was = it.second;
    return values[0] == was.flow_mm_s && values[1] == was.rotor_speed_urad_s &&
           values[2] == was.pitch_mdeg && values[3] == was.power_w;
  });
  return found == end ? arrived - oldest : found->first;
}

// Over every reader, frame and turbine: the age as the frame arrives, and as the next replaces it.
// A value that is missing, or that no recent sample had, counts as two seconds old.
Json ages_in(const ReceivedFrames& received, const std::filesystem::path& run) {
  std::map<TurbineId, Samples> samples;
  read_records(run, [&](const Entry& entry) {
    if (const auto* sampled = std::get_if<SampleRecord>(&entry.record)) {
      samples[entry.node.unit][entry.at] = sampled->sensors;
    }
  });

  std::map<std::int64_t, std::vector<TrueTime>> measured;  // by frame, then turbine
  Histogram on_arrival;
  Histogram when_replaced;
  std::size_t fewest_frames = received.frames.size();
  for (const std::vector<FrameArrival>& arrivals : received.readers) {
    fewest_frames = std::min(fewest_frames, arrivals.size());
    for (std::size_t index = 0; index < arrivals.size(); ++index) {
      const auto [frame, arrived] = arrivals[index];
      std::vector<TrueTime>& times = measured[frame];
      if (times.empty()) {
        const Json columns = Json::parse(received.frames.at(frame)).at("turbines");
        for (const auto& [turbine, own] : samples) {
          times.push_back(when_measured(own, columns, turbine, arrived));
        }
      }
      const TrueTime replaced =
          index + 1 < arrivals.size() ? arrivals[index + 1].at : received.ended;
      for (const TrueTime time : times) {
        on_arrival.add(arrived - time);
        when_replaced.add(replaced - time);
      }
    }
  }
  if (fewest_frames == 0) throw std::runtime_error("a watcher was sent no frame");
  return {{"frames", received.frames.size()},
          {"fewest_frames", fewest_frames},
          {"frame_bytes", received.frames.rbegin()->second.size()},
          {"arrival_age_ms_p99", on_arrival.quantile_ms(0.99)},
          {"shown_age_ms_p99", when_replaced.quantile_ms(0.99)},
          {"shown_age_ms_max", when_replaced.quantile_ms(1)}};
}

// The OPC UA bridge, and a client that subscribes to all of it: see opcua/test/load.js.
class OpcUaLoad {
 public:
  // Returns once the client has every value, so that it is there for all of the drill's faults.
  OpcUaLoad(const gateway::Access& access, const std::filesystem::path& folder, double period_s) {
    create_directories(folder);
    write_private_file(folder / "access.json",
                       Json{{"gateways", access.gateways}, {"token", access.token}}.dump());
    const std::string command =
        fmt::format("TIDAL_BINARY_DIR='{0}' exec node '{0}/opcua/test/load.js' '{1}' {2}",
                    os::program_folder().string(), folder.string(), period_s);
    output_.reset(::popen(command.c_str(), "r"));
    process_ = next_line().at("pid");
  }
  ~OpcUaLoad() {
    if (process_ != 0) ::kill(process_, SIGTERM);
  }

  Json finish() {
    ::kill(std::exchange(process_, 0), SIGTERM);
    return next_line();
  }

 private:
  Json next_line() {
    std::array<char, 1024> line{};
    if (!output_ || std::fgets(line.data(), line.size(), output_.get()) == nullptr) {
      throw std::runtime_error("the OPC UA client failed; it needs `make opcua/node_modules`");
    }
    return Json::parse(line.data());
  }

  std::unique_ptr<std::FILE, int (*)(std::FILE*)> output_{nullptr, ::pclose};
  pid_t process_ = 0;
};

struct Flags {
  std::string scenario;
  std::string out;
  lab::Resize resize;
  std::size_t watchers = 40;
  bool has_opcua = false;
  double opcua_period_s = 1;
};

nlohmann::json watch_drill(const Flags& flags) {
  lab::Scenario scenario = resized(lab::load_scenario(flags.scenario), flags.resize);
  scenario.operators.watch_hz = 0;  // the stream takes the place of their polling
  std::optional<StreamReaders> readers;
  std::optional<OpcUaLoad> opcua;
  ReceivedFrames received;
  Json figures = Json::object();
  const auto on_start = [&](const gateway::Access& access) {
    if (flags.has_opcua) opcua.emplace(access, flags.out + "/opcua", flags.opcua_period_s);
    readers.emplace(access, flags.watchers);
  };
  const auto on_end = [&] {
    received = readers->finish();
    if (opcua) figures = opcua->finish();
  };
  run_drill(scenario, {.out = flags.out, .on_start = on_start, .on_end = on_end});
  if (flags.watchers > 0) figures.update(ages_in(received, flags.out));
  return figures;
}

}  // namespace
}  // namespace tidal::bench

int main(int argc, char** argv) try {
  tidal::bench::Flags flags;
  CLI::App app{"Runs a drill before watchers of the live stream, and says how old their data was."};
  app.add_option("scenario", flags.scenario)->required();
  app.add_option("--out", flags.out, "For the records, which `tidal check` can judge")->required();
  app.add_option("--turbines", flags.resize.turbines);
  app.add_option("--hosts", flags.resize.hosts);
  app.add_option("--duration", flags.resize.duration_s, "Seconds");
  app.add_option("--watchers", flags.watchers)->capture_default_str();
  app.add_flag("--opcua", flags.has_opcua,
               "Also the OPC UA bridge, and a client of all its values");
  app.add_option("--opcua-period", flags.opcua_period_s, "Seconds")->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  std::cout << watch_drill(flags) << '\n';
  return 0;
} catch (const std::exception& error) {
  std::cerr << "tidal-watchers: " << error.what() << '\n';
  return 1;
}
