#include "gateway/terminal/terminal.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "gateway/json/requests.hpp"
#include "gateway/json/results.hpp"
#include "gateway/json/status.hpp"
#include "gateway/json/values.hpp"
#include "gateway/terminal/pages.hpp"

namespace tidal::gateway {
namespace {

constexpr Duration watch_period = 500ms;
constexpr Duration reform_period = 200ms;
constexpr int reform_rounds = 15;

}  // namespace

std::string body_of(Reply reply) {
  if (reply.status == 0) throw std::runtime_error("no gateway answers; " + reply.body);
  const HttpStatus status{reply.status};
  if (status == HttpStatus::ok || status == HttpStatus::created) return std::move(reply.body);
  if (status == HttpStatus::unauthorized) {
    throw InputError(
        "the gateway refuses the token; `tidal login` again, or `tidal logout` to use the one in "
        "the array's access.json");
  }
  if (status == HttpStatus::service_unavailable) throw std::runtime_error(detail_of(reply.body));
  throw InputError(detail_of(reply.body));
}

std::string percent_encoded(std::string_view text) {
  std::string encoded;
  for (const unsigned char byte : text) encoded += fmt::format("%{:02X}", byte);
  return encoded;
}

Change tuning_from_words(const std::vector<std::string>& assignments) {
  nlohmann::json values;
  for (const std::string& word : assignments) {
    const std::size_t sign = word.find('=');
    if (sign == std::string::npos) throw InputError(fmt::format("write {} as NAME=VALUE", word));
    const auto number = nlohmann::json::parse(word.substr(sign + 1), nullptr, false);
    values[word.substr(0, sign)] = number.is_number() ? number : nlohmann::json{};
  }
  return tuning_from(values);
}

void Terminal::get(const std::string& path, Page page) {
  fmt::print("{}", text_of(client_.get(path), page));
}

void Terminal::get_csv(const std::string& path) {
  get(output_ == Output::json ? path : path + "?format=csv",
      [](std::string_view csv) { return std::string{csv}; });
}

void Terminal::post(const std::string& path, std::string json, Page page) {
  fmt::print("{}", text_of(client_.post(path, std::move(json)), page));
}

void Terminal::send(std::string method, const std::string& path, std::string json, Page page) {
  fmt::print("{}", text_of(client_.send(std::move(method), path, std::move(json)), page));
}

void Terminal::watch(const std::string& path, Page page) {
  const bool redraws = output_ == Output::text && ::isatty(STDOUT_FILENO) == 1;
  for (;; std::this_thread::sleep_for(watch_period)) {
    std::string text;
    try {
      text = text_of(client_.get(path), page);
    } catch (const InputError&) {
      throw;
    } catch (const std::runtime_error& silence) {
      // It takes the place of the last page, which must not stay up looking live.
      text = output_ == Output::json ? problem_json(HttpStatus::gateway_timeout, silence.what())
                                     : silence.what();
      text += '\n';
    }
    fmt::print("{}{}", redraws ? "\x1b[H\x1b[J" : "", text);
    (void)std::fflush(stdout);
  }
}

Summary Terminal::summary() {
  const Summary summary = summary_from(body_of(client_.get(summary_path))).value_or(Summary{});
  if (summary.turbines == 0) throw InputError("that is no Tidal gateway; check its URL");
  return summary;
}

bool Terminal::order(std::vector<TurbineId> turbines, const Change& change,
                     std::optional<Revision> seen) {
  const auto numbers = numbers_from(body_of(client_.get(status_path))).value_or(TurbineNumbers{});
  const std::size_t count = numbers.count;
  if (count == 0) throw InputError("that is no Tidal gateway; check its URL");
  if (turbines.empty()) turbines = numbers.in_service();
  std::ranges::sort(turbines);
  turbines.erase(std::unique(turbines.begin(), turbines.end()), turbines.end());
  if (turbines.back() >= count) {
    throw InputError(fmt::format("there is no turbine {}; they are numbered 0 to {}",
                                 turbines.back(), count - 1));
  }

  Submission submission{std::move(turbines), change};
  if (seen) submission.seen.assign(submission.turbines.size(), *seen);
  const Result result = client_.submit(std::move(submission));
  fmt::print("{}", output_ == Output::json ? to_json(result) + '\n' : result_page(result));
  return result.succeeded();
}

// The word is good for a second and may be lost, so it is repeated until the hold has gone.
bool Terminal::reform(TurbineId turbine, Version seen) {
  const std::string path = turbine_path(turbine);
  const auto hold = [&] { return held_version_from(body_of(client_.get(path))); };
  if (hold() != seen) {
    get(path, turbine_page);
    fmt::print(stderr, "refused: the turbine shows no hold with this formation and revision\n");
    return false;
  }
  bool held = true;
  for (int round = 0; held && round < reform_rounds; ++round) {
    client_.post(path + "/reform", to_json(seen));
    std::this_thread::sleep_for(reform_period);
    held = hold().has_value();
  }
  get(path, turbine_page);
  if (held) fmt::print(stderr, "the unit has not formed; it needs two replicas that can talk\n");
  return !held;
}

bool Terminal::play(std::string demo_fault_json) {
  const Reply reply = client_.send("POST", "/api/v1/demo/faults", std::move(demo_fault_json));
  const bool began = HttpStatus{reply.status} == HttpStatus::accepted;
  if (!began && HttpStatus{reply.status} != HttpStatus::conflict) body_of(reply);
  const std::string text = began ? "The fault has begun, and ends by itself. `tidal status "
                                   "--watch` shows what comes of it."
                                 : "refused: " + detail_of(reply.body);
  fmt::print("{}\n", output_ == Output::json ? reply.body : text);
  return began;
}

std::string Terminal::text_of(Reply reply, Page page) const {
  const std::string json = body_of(std::move(reply));
  return output_ == Output::json ? json + '\n' : page(json);
}

}  // namespace tidal::gateway
