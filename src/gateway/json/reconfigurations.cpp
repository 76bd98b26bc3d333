#include "gateway/json/reconfigurations.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "record/names.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr std::string_view name_of(Setback::Kind kind) {
  return name_among(kind, "no_answer", "not_whole", "drained", "not_heard", "not_ready",
                    "overtaken");
}

std::string explain(const Setback& setback, const GoalWords& words) {
  using enum Setback::Kind;
  const HostId host = setback.host.value_or(no_host);
  switch (setback.kind) {
    case no_answer: return "its unit is not deciding; try again when it is";
    case not_whole:
      return fmt::format("its replica on host {} is not whole; mend that first", host);
    case drained: return fmt::format("host {} is drained; undrain that first", host);
    case not_heard:
      return fmt::format("its unit does not hear host {}; start that host, or mend its link", host);
    case overtaken: return "another engineer has switched its law meanwhile; look again";
    case not_ready: break;
  }
  return words.not_ready;
}

}  // namespace

ReconfigurationAnswer answer_for(const ReconfigurationResult& result, const GoalWords& words) {
  const std::size_t asked = result.reached.size() + result.setbacks.size() + result.untried.size();
  ReconfigurationAnswer answer{.detail = asked == 0 ? "nothing needs to change"
                                                    : fmt::format("{} of {} turbines {}",
                                                                  result.reached.size(), asked,
                                                                  words.reached)};
  Json json{{"detail", answer.detail}};
  if (!result.setbacks.empty()) {
    const Setback& first = result.setbacks.front();
    answer.status = HttpStatus::conflict;
    answer.detail += fmt::format("; not turbine {}, as {}", first.turbine, explain(first, words));
    json = problem(answer.status, answer.detail);
  }
  json.update(
      {{"reached", result.reached}, {"setbacks", Json::array()}, {"untried", result.untried}});
  for (const Setback& setback : result.setbacks) {
    Json& entry = json["setbacks"].emplace_back(Json{{"turbine", setback.turbine},
                                                     {"reason", name_of(setback.kind)},
                                                     {"detail", explain(setback, words)}});
    if (setback.host) entry["host"] = *setback.host;
  }
  answer.json = json.dump();
  return answer;
}

std::string reconfiguration_page(std::string_view json) {
  std::string page = detail_of(json) + '\n';
  const Json answer = Json::parse(json, nullptr, /*allow_exceptions=*/false);
  if (!answer.contains("setbacks") || answer["setbacks"].size() < 2) return page;
  std::map<std::string, std::vector<TurbineId>> turbines;  // by their trouble
  for (const Json& setback : answer["setbacks"]) {
    turbines[setback.at("detail")].push_back(setback.at("turbine"));
  }
  for (const auto& [detail, numbers] : turbines) {
    page += fmt::format("  turbine {}: {}\n", fmt::join(numbers, ", "), detail);
  }
  const std::size_t untried = answer.at("untried").size();
  return untried == 0 ? page : page + fmt::format("  {} more were not tried\n", untried);
}

}  // namespace tidal::gateway
