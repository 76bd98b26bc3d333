#include "gateway/maintenance/law_rollout.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <thread>

#include "gateway/json/problem.hpp"
#include "gateway/json/status.hpp"

namespace tidal::gateway {
namespace {

constexpr std::size_t stage_growth = 8;
constexpr std::size_t largest_stage = 400;
constexpr std::int64_t watch_cycles = 100;

// Like "0-6, 8-399".
std::string as_ranges(std::span<const TurbineId> turbines) {
  std::vector<std::string> ranges;
  for (std::size_t first = 0, last = 0; first < turbines.size(); first = ++last) {
    while (last + 1 < turbines.size() && turbines[last + 1] == turbines[last] + 1) ++last;
    ranges.push_back(first == last ? fmt::to_string(turbines[first])
                                   : fmt::format("{}-{}", turbines[first], turbines[last]));
  }
  return ranges.empty() ? "none" : fmt::to_string(fmt::join(ranges, ", "));
}

LawFacts facts_of(const LawsInService& service, const std::string& law) {
  const auto found = std::ranges::find(service.laws, law, &LawFacts::name);
  if (found != service.laws.end()) return *found;
  throw InputError(fmt::format("the array has no control law \"{}\"; see `tidal law list`", law));
}

// What went wrong, if anything.
std::optional<std::string> switch_stage(Client& client, const LawSwitch& stage, Duration cycle) {
  Reply reply = client.reconfigure(law_switch_path, to_json(stage));
  if (HttpStatus{reply.status} == HttpStatus::conflict) return detail_of(reply.body);
  fmt::print(stderr, "{}\n", detail_of(body_of(std::move(reply))));
  std::this_thread::sleep_for(cycle * watch_cycles);
  std::vector<TurbineId> faulty =
      facts_of(laws_from(body_of(client.get(laws_path))), stage.law).faulty;
  if (faulty.empty()) return std::nullopt;
  return fmt::format("{} is faulty, and has stopped turbine {}; switch back, then `tidal restart`",
                     stage.law, as_ranges(faulty));
}

}  // namespace

std::string laws_page(std::string_view laws_json) {
  constexpr std::string_view row = "{:<20}  {:<16}  {:>16}  {}\n";
  const LawsInService service = laws_from(laws_json);
  std::string page = fmt::format(row, "law", "fingerprint", "held by replicas", "run by turbines");
  for (const LawFacts& law : service.laws) {
    page += fmt::format(row, law.name, law.fingerprint,
                        fmt::format("{} of {}", law.held_by, service.turbines * replicas_per_unit),
                        as_ranges(law.running) +
                            (law.faulty.empty() ? "" : "; faulty at " + as_ranges(law.faulty)));
  }
  return page;
}

bool roll_out(Client& client, const LawSwitch& order, Output output) {
  const LawsInService service = laws_from(body_of(client.get(laws_path)));
  const LawFacts before = facts_of(service, order.law);
  const auto numbers = numbers_from(body_of(client.get(status_path))).value_or(TurbineNumbers{});
  std::vector<TurbineId> left = order.turbines.empty() ? numbers.in_service() : order.turbines;
  if (!left.empty() && std::ranges::max(left) >= numbers.count) {
    throw InputError(fmt::format("there is no turbine {}; they are numbered 0 to {}",
                                 std::ranges::max(left), numbers.count - 1));
  }
  std::erase_if(
      left, [&](TurbineId turbine) { return std::ranges::binary_search(before.running, turbine); });

  std::optional<std::string> trouble;
  for (std::size_t size = 1; !left.empty() && !trouble;
       size = std::min(size * stage_growth, largest_stage)) {
    const auto end = left.begin() + static_cast<std::ptrdiff_t>(std::min(size, left.size()));
    trouble = switch_stage(client, {{left.begin(), end}, order.law}, service.timing.cycle);
    left.erase(left.begin(), end);
  }
  const std::string laws = body_of(client.get(laws_path));
  fmt::print("{}", output == Output::json ? laws + '\n' : laws_page(laws));
  if (trouble) fmt::print(stderr, "the rollout has stopped: {}\n", *trouble);
  return !trouble;
}

}  // namespace tidal::gateway
