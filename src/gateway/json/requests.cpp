#include "gateway/json/requests.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "gateway/json/fields.hpp"
#include "gateway/json/values.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;

constexpr std::size_t id_digits = 16;

// From one for all, or a list with one for each.
template <typename Number>
std::vector<Number> one_for_each(std::string_view name, const Json& given, std::size_t count,
                                 std::uint64_t least) {
  std::vector<Number> numbers;
  for (std::size_t place = 0; place < count; ++place) {
    const Json& item = given.is_array() && given.size() == count ? given[place] : given;
    if (!Fields::is_integer_within(item, least, largest_ordinal)) {
      reject(name, "must be a whole number, or a list with one for each turbine");
    }
    numbers.push_back({item.get<std::uint64_t>()});
  }
  return numbers;
}

std::optional<Label> take_label(Fields& fields, std::size_t count) {
  const std::optional<Json> text = fields.take("id");
  const std::optional<Json> expiry = fields.take("expires_cycle");
  const auto first_attempt = fields.flag("first_attempt");
  const std::optional<Json> known = fields.take("known_stops");
  if (!text && !expiry && !first_attempt && !known) return std::nullopt;

  const auto id =
      text && text->is_string() ? request_id_from(text->get<std::string>()) : std::nullopt;
  if (!id) reject("id", "must be 16 random hexadecimal digits, given along with expires_cycle");
  if (!expiry) {
    reject("expires_cycle",
           fmt::format("must come with an id, or a retry could apply twice; add {} to the "
                       "turbine's cycle, and keep both the same in every retry",
                       lifetime_cycles));
  }
  Label label{*id, one_for_each<Cycle>("expires_cycle", *expiry, count, 1),
              first_attempt.value_or(false)};
  if (known) label.known_stops = known_stops_from(*known);
  if (known && label.known_stops.size() != count) {
    reject("known_stops", "must have one entry for each turbine");
  }
  return label;
}

Submission complete(Fields& fields, const Change& change, const TurbineNumbers& turbines) {
  Submission submission{take_turbines(fields, turbines), change};
  const std::size_t count = submission.turbines.size();
  submission.label = take_label(fields, count);
  if (const std::optional<Json> seen = fields.take("if_revision")) {
    submission.seen = one_for_each<Revision>("if_revision", *seen, count, 0);
  }
  submission.start = fields.ordinal<Cycle>("start_cycle", 1).value_or(Cycle{});
  fields.expect_no_more();
  return submission;
}

}  // namespace

std::vector<TurbineId> take_turbines(Fields& fields, const TurbineNumbers& turbines) {
  const Json list = fields.take("turbines").value_or(Json{});
  if (list == "all") return turbines.in_service();
  if (!list.is_array() || list.empty()) reject("turbines", "must be \"all\" or a list of numbers");

  std::vector<TurbineId> chosen;
  std::vector<bool> is_chosen(turbines.count);
  for (const Json& item : list) {
    if (!Fields::is_integer_within(item, 0, turbines.count - 1U)) {
      reject("turbines", fmt::format("may hold only numbers from 0 to {}", turbines.count - 1));
    }
    const auto turbine = item.get<TurbineId>();
    if (is_chosen[turbine]) reject("turbines", fmt::format("names {} twice", turbine));
    is_chosen[turbine] = true;
    chosen.push_back(turbine);
  }
  return chosen;
}

Submission parse_setpoints(std::string_view body, const TurbineNumbers& turbines,
                           const Ratings& ratings) {
  Fields fields{body};
  const Change change{.power_limit_w = fields.integer("power_limit_w", 0, ratings.power_w),
                      .speed_limit_urad_s = fields.integer(
                          "speed_limit_urad_s", ratings.lowest_speed_urad_s, ratings.speed_urad_s),
                      .run = fields.flag("run")};
  Submission submission = complete(fields, change, turbines);
  if (change == Change{}) throw InputError("give power_limit_w, speed_limit_urad_s or run");
  return submission;
}

Submission parse_curtailment(std::string_view body, const TurbineNumbers& turbines,
                             const Ratings& ratings) {
  Fields fields{body};
  const Json given = fields.take("percent").value_or(Json{});
  const double percent = given.is_number() ? given.get<double>() : -1;
  if (percent < 0 || percent > 100) reject("percent", "must be a number from 0 to 100");
  return complete(fields, curtailment(percent, ratings), turbines);
}

Submission parse_restart(std::string_view body, const TurbineNumbers& turbines) {
  Fields fields{body};
  const Cycle stop = fields.ordinal<Cycle>("stop", 1).value_or(the_latched_stop);
  return complete(fields, {.release_stop = stop}, turbines);
}

Submission parse_parameters(std::string_view body, const TurbineNumbers& turbines) {
  Fields fields{body};
  const Change tuning = tuning_from(fields.take("parameters").value_or(Json{}));
  return complete(fields, tuning, turbines);
}

Version parse_reform(std::string_view body) {
  Fields fields{body};
  const auto generation = fields.ordinal<Cycle>("formation", 0);
  const auto revision = fields.ordinal<Revision>("revision", 0);
  fields.expect_no_more();
  if (!generation || !revision) {
    throw InputError("give the formation and revision that the turbine's hold shows");
  }
  return {*generation, *revision};
}

std::string_view action_of(const Change& change) {
  if (change.release_stop) return "restart";
  return change.tuning != Tuning{} ? "parameters" : "setpoints";
}

std::string to_json(const Submission& submission) {
  const Change& change = submission.change;
  Json body = values_json(change);
  body["turbines"] = submission.turbines;
  for (const Revision seen : submission.seen) body["if_revision"].push_back(seen.value);
  if (submission.start != Cycle{}) body["start_cycle"] = submission.start.value;
  if (change.release_stop && *change.release_stop != the_latched_stop) {
    body["stop"] = change.release_stop->value;
  }
  if (const std::optional<Label>& label = submission.label) {
    body["id"] = to_text(label->id);
    for (const Cycle expiry : label->expiries) body["expires_cycle"].push_back(expiry.value);
    body["first_attempt"] = label->first_attempt;
    if (!label->known_stops.empty()) body["known_stops"] = known_stops_json(label->known_stops);
  }
  return body.dump();
}

std::string to_json(Version seen) {
  return Json{{"formation", seen.generation.value}, {"revision", seen.revision.value}}.dump();
}

std::string to_text(RequestId id) {
  return fmt::format("{:0{}x}", static_cast<std::uint64_t>(id), id_digits);
}

std::optional<RequestId> request_id_from(std::string_view text) {
  std::uint64_t bits = 0;
  const char* end = text.data() + text.size();
  const bool is_whole = std::from_chars(text.data(), end, bits, 16).ptr == end;
  if (text.size() != id_digits || !is_whole || bits == 0) return std::nullopt;
  return RequestId{bits};
}

}  // namespace tidal::gateway
