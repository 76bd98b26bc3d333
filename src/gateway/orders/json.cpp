#include "gateway/orders/json.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <utility>

#include "gateway/http/fields.hpp"
#include "gateway/orders/setpoints.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;
using OrderedJson = nlohmann::ordered_json;

constexpr std::size_t id_digits = 16;

// Reads either one number for all turbines, or a list with one for each.
template <typename Number>
std::vector<Number> one_for_each(std::string_view name, const Json& given, std::size_t count,
                                 std::uint64_t least) {
  std::vector<Number> numbers;
  for (std::size_t position = 0; position < count; ++position) {
    const Json& item = given.is_array() && given.size() == count ? given[position] : given;
    if (!Fields::is_integer_within(item, least, largest_ordinal)) {
      reject(name, "must be a whole number, or a list with one for each turbine");
    }
    numbers.push_back({item.get<std::uint64_t>()});
  }
  return numbers;
}

std::optional<RequestLabel> take_label(Fields& fields, std::size_t count) {
  const std::optional<Json> text = fields.take("id");
  const std::optional<Json> expiry = fields.take("expires_cycle");
  const auto first_attempt = fields.flag("first_attempt");
  if (!text && !expiry && !first_attempt) return std::nullopt;

  const auto id =
      text && text->is_string() ? request_id_from(text->get<std::string>()) : std::nullopt;
  if (!id) reject("id", "must be 16 random hexadecimal digits, given along with expires_cycle");
  if (!expiry) {
    reject("expires_cycle",
           fmt::format("must come with an id, or a retry could apply twice; add {} to the "
                       "turbine's cycle, and keep both the same in every retry",
                       lifetime_cycles));
  }
  return RequestLabel{*id, one_for_each<Cycle>("expires_cycle", *expiry, count, 1),
                      first_attempt.value_or(false)};
}

void put_generation(OrderedJson& object, GenerationId generation) {
  if (generation != GenerationId{}) object["generation"] = text_of(generation);
}

GenerationId generation_in(const OrderedJson& object) {
  return generation_from(object.value("generation", "")).value_or(GenerationId{});
}

Submission complete(Fields& fields, const Change& change, const TurbineNumbers& turbines) {
  const bool is_for_all = fields.has("turbines", "all");
  Submission submission{take_turbines(fields, turbines), change};
  submission.is_for_all = is_for_all;
  const std::size_t count = submission.turbines.size();
  submission.label = take_label(fields, count);
  submission.known_stops = take_known_stops(fields, count);
  if (const std::optional<Json> seen = fields.take("if_revision")) {
    submission.seen = one_for_each<Revision>("if_revision", *seen, count, 0);
  }
  submission.seen_in = take_generations(fields, count);
  if (!submission.seen_in.empty() && submission.seen.empty()) {
    reject("if_generation", "must come with if_revision");
  }
  submission.start = fields.ordinal<Cycle>("start_cycle", 1).value_or(Cycle{});
  fields.expect_no_more();
  return submission;
}

void take_power_limits(const Json& given, const TurbineTypes& types, Submission& submission) {
  if (given.size() != submission.turbines.size())
    reject("power_limit_w", "must be a whole number, or a list with one for each turbine");
  std::map<TurbineId, std::int32_t> limits_w;
  for (const TurbineId turbine : submission.turbines) {
    const Json& item = given[limits_w.size()];
    const std::int32_t rated_w = types.of(turbine).ratings.power_w;
    if (!Fields::is_integer_within(item, 0, rated_w)) {
      reject("power_limit_w",
             fmt::format("of turbine {} must be a whole number from 0 to {}", turbine, rated_w));
    }
    limits_w[turbine] = item.get<std::int32_t>();
  }
  submission.limit_power([&](TurbineId turbine) { return limits_w.at(turbine); });
}

// Writes the entries of a result as text. A tree of them would take ten times as long, and a large
// farm's order has thousands.
class EntryWriter {
 public:
  EntryWriter(const Result& result, std::string& text) : result_(result), text_(text) {}

  void write(const TurbineResult& one) {
    add(R"({{"turbine":{},"outcome":"{}")", one.turbine, name_of(one.outcome));
    if (one.outcome == RequestOutcome::saved) {
      add(R"(,"revision":{})", one.revision.value);
      if (one.generation != GenerationId{}) add(R"(,"generation":"{}")", text_of(one.generation));
      add(R"(,"start_cycle":{})", one.start.value);
    }
    if (!one.is_saved_in_full()) add(R"(,"reason":"{}")", name_of(one.reason));
    if (!one.detail.empty()) add(R"(,"detail":{})", Json(one.detail).dump());
    if (one.has_no_holder) text_ += R"(,"no_holder":true)";
    if (one.may_repeat) text_ += R"(,"may_repeat":true)";
    if (one.is_unsent) text_ += R"(,"unsent":true)";
    if (result_.is_late(one)) text_ += R"(,"late":true)";
    if (one.before) add_previous(*one.before);
    if (one.current) add_current(*one.current);
    if (one.released_stop != Cycle{}) add(R"(,"stop":{})", one.released_stop.value);
    // The new expiry is nested, so that a client which ignores reissues cannot pair it with the old
    // id.
    const bool is_reissued = one.reissued_as != RequestId{};
    if (is_reissued) add(R"(,"reissued":{{"id":"{}")", to_text(one.reissued_as));
    if (one.expiry != Cycle{}) add(R"(,"expires_cycle":{})", one.expiry.value);
    text_ += is_reissued ? "}}" : "}";
  }

 private:
  template <typename... Values>
  void add(fmt::format_string<Values...> format, Values&&... values) {
    fmt::memory_buffer part;
    fmt::format_to(fmt::appender{part}, format, std::forward<Values>(values)...);
    text_.append(part.data(), part.size());
  }

  // Neighbours mostly had the same values.
  void add_previous(const Setpoints& before) {
    if (std::exchange(previous_, before) != before)
      previous_text_ = R"(,"previous":)" + values_json(before, result_.change).dump();
    text_ += previous_text_;
  }

  void add_current(const VersionedSetpoints& current) {
    OrderedJson values = values_json(current.setpoints, result_.change);
    values["revision"] = current.version.revision.value;
    put_generation(values, current.generation_id);
    add(R"(,"current":{})", values.dump());
  }

  const Result& result_;
  std::string& text_;
  std::optional<Setpoints> previous_;
  std::string previous_text_;
};

TurbineResult from_entry(const OrderedJson& entry) {
  constexpr std::uint64_t none = 0;
  TurbineResult one{.turbine = entry.at("turbine").get<TurbineId>(),
                    .outcome = named(entry.value("outcome", ""), RequestOutcome::unknown),
                    .reason = named(entry.value("reason", ""), Reason::none),
                    .revision = {entry.value("revision", none)},
                    .start = {entry.value("start_cycle", none)},
                    .released_stop = {entry.value("stop", none)},
                    .expiry = {entry.value("expires_cycle", none)}};
  if (const auto reissued = entry.find("reissued"); reissued != entry.end()) {
    one.reissued_as = request_id_from(reissued->at("id").get<std::string>()).value_or(RequestId{});
    one.expiry = {reissued->value("expires_cycle", none)};
  }
  one.generation = generation_in(entry);
  one.detail = entry.value("detail", "");
  one.has_no_holder = entry.value("no_holder", false);
  one.may_repeat = entry.value("may_repeat", false);
  one.is_unsent = entry.value("unsent", false);
  if (entry.contains("previous")) one.before = values_from(entry["previous"]);
  if (const auto current = entry.find("current"); current != entry.end()) {
    one.current = {{.revision = {current->at("revision")}}, values_from(*current)};
    one.current->generation_id = generation_in(*current);
  }
  return one;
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

std::vector<KnownStops> take_known_stops(Fields& fields, std::size_t count) {
  const std::optional<Json> given = fields.take("known_stops");
  if (!given) return {};
  std::vector<KnownStops> known = known_stops_from(*given);
  if (known.size() != count) reject("known_stops", "must have one entry for each turbine");
  return known;
}

// Null stands for a unit that has none.
std::vector<GenerationId> take_generations(Fields& fields, std::size_t count) {
  const std::optional<Json> given = fields.take("if_generation");
  std::vector<GenerationId> generations;
  for (std::size_t position = 0; given && position < count; ++position) {
    const Json& item = given->is_array() && given->size() == count ? (*given)[position] : *given;
    const auto one = item.is_string() ? generation_from(item.get<std::string>()) : std::nullopt;
    if (!one && !item.is_null()) {
      reject("if_generation", "must be the turbine's generation, or a list with one for each");
    }
    generations.push_back(one.value_or(GenerationId{}));
  }
  return generations;
}

// A limit must suit every turbine that is named, so that an order is not refused only in part.
Submission parse_setpoints(std::string_view body, const TurbineNumbers& turbines,
                           const TurbineTypes& types) {
  Fields fields{body};
  const bool has_list = fields.is_list("power_limit_w");
  const Json limits_w = has_list ? fields.take("power_limit_w").value_or(Json{}) : Json{};
  Ratings ratings = types.own().ratings;
  if (types.all.size() > 1) {
    Fields again{body};
    ratings = types.narrowest(take_turbines(again, turbines));
  }
  Change change;
  std::vector<std::string_view> names;
  const auto take = [&](const char* name, auto /*in_setpoints*/, auto in_change, auto... range) {
    names.emplace_back(name);
    if constexpr (sizeof...(range) == 0) {
      change.*in_change = fields.flag(name);
    } else {
      change.*in_change = fields.integer(name, range...);
    }
  };
  for_each_setpoint(take, ratings);
  Submission submission = complete(fields, change, turbines);
  if (has_list) take_power_limits(limits_w, types, submission);
  if (submission.change == Change{}) {
    throw InputError(fmt::format("give {} or {}", fmt::join(names.begin(), names.end() - 1, ", "),
                                 names.back()));
  }
  return submission;
}

Submission parse_curtailment(std::string_view body, const TurbineNumbers& turbines,
                             const TurbineTypes& types) {
  Fields fields{body};
  const Json given = fields.take("percent").value_or(Json{});
  const double percent = given.is_number() ? given.get<double>() : -1;
  if (percent < 0 || percent > 100) reject("percent", "must be a number from 0 to 100");
  Submission submission = complete(fields, {}, turbines);
  curtail(submission, percent, types);
  return submission;
}

Submission parse_restart(std::string_view body, const TurbineNumbers& turbines) {
  Fields fields{body};
  const Cycle stop = fields.ordinal<Cycle>("stop", 1).value_or(the_latched_stop);
  std::optional<StopCause> cause;
  if (const std::optional<Json> given = fields.take("cause")) {
    cause = named(given->is_string() ? given->get<std::string>() : "", StopCause::none);
    if (cause == StopCause::none) reject("cause", "must be the cause of a stop, such as unproven");
  }
  const GatewaySet left_out = take_gateways(fields, limits::gateways);
  if (!cause && !left_out.empty()) reject("without_gateways", "must come with a cause");
  Submission submission = complete(fields, {.release_stop = stop}, turbines);
  submission.cause = cause;
  submission.left_out = left_out;
  return submission;
}

Submission parse_parameters(std::string_view body, const TurbineNumbers& turbines) {
  Fields fields{body};
  const Change tuning = tuning_from(fields.take("parameters").value_or(Json{}));
  return complete(fields, tuning, turbines);
}

GatewaySet take_gateways(Fields& fields, GatewayIndex gateways) {
  const Json given = fields.take("without_gateways").value_or(Json::array());
  const auto is_gateway = [&](const Json& one) {
    return one.is_number_unsigned() && one < gateways;
  };
  if (!given.is_array() || !std::all_of(given.begin(), given.end(), is_gateway)) {
    reject("without_gateways",
           fmt::format("must be a list of gateways, from 0 to {}", gateways - 1));
  }
  GatewaySet named;
  for (const GatewayIndex gateway : given) named.insert(gateway);
  return named;
}

std::vector<int> numbers_in(GatewaySet gateways) {
  std::vector<int> numbers;
  for (GatewayIndex gateway = 0; gateway < limits::gateways; ++gateway) {
    if (gateways.contains(gateway)) numbers.push_back(gateway);
  }
  return numbers;
}

ForcedColdStart parse_forced_cold_start(std::string_view body, GatewayIndex gateways) {
  Fields fields{body};
  const auto generation = fields.ordinal<Cycle>("formation", 0);
  const auto revision = fields.ordinal<Revision>("revision", 0);
  const GatewaySet left_out = take_gateways(fields, gateways);
  fields.expect_no_more();
  if (!generation || !revision) {
    throw InputError("give the formation and revision from the turbine's `hold`");
  }
  return {{*generation, *revision}, left_out};
}

std::string_view action_of(const Change& change) {
  if (change.release_stop) return "restart";
  return change.tuning != Tuning{} ? "parameters" : "setpoints";
}

std::string to_json(const Submission& submission) {
  const Change& change = submission.change;
  Json body = values_json(submission);
  body["turbines"] = submission.turbines;
  for (const Revision seen : submission.seen) body["if_revision"].push_back(seen.value);
  const auto is_known = [](GenerationId one) { return one != GenerationId{}; };
  if (std::ranges::any_of(submission.seen_in, is_known)) {
    for (const GenerationId one : submission.seen_in) {
      body["if_generation"].push_back(is_known(one) ? Json(text_of(one)) : Json{});
    }
  }
  if (submission.start != Cycle{}) body["start_cycle"] = submission.start.value;
  if (change.release_stop && *change.release_stop != the_latched_stop) {
    body["stop"] = change.release_stop->value;
  }
  if (submission.cause) body["cause"] = name_of(*submission.cause);
  if (!submission.left_out.empty()) body["without_gateways"] = numbers_in(submission.left_out);
  if (const std::optional<RequestLabel>& label = submission.label) {
    body["id"] = to_text(label->id);
    for (const Cycle expiry : label->expiries) body["expires_cycle"].push_back(expiry.value);
    body["first_attempt"] = label->first_attempt;
  }
  if (!submission.known_stops.empty()) {
    body["known_stops"] = known_stops_json(submission.known_stops);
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
  const bool is_all_hex = std::from_chars(text.data(), end, bits, 16).ptr == end;
  if (text.size() != id_digits || !is_all_hex || bits == 0) return std::nullopt;
  return RequestId{bits};
}

HttpStatus status_of(const Result& result) {
  if (result.succeeded()) return HttpStatus::ok;
  const bool all_busy = result.count(Reason::busy) == result.turbines.size();
  if (result.count(RequestOutcome::unknown) > 0) {
    return all_busy ? HttpStatus::service_unavailable : HttpStatus::gateway_timeout;
  }
  return all_busy ? HttpStatus::too_many_requests : HttpStatus::conflict;
}

std::string to_json(const Result& result) {
  OrderedJson body =
      result.succeeded() ? OrderedJson::object() : problem(status_of(result), describe(result));
  body["id"] = to_text(result.id);
  if (result.start != Cycle{}) body["start_cycle"] = result.start.value;
  if (const auto& claim = result.claimed_at)
    body["key_claim"] = {{"turbine", claim->first}, {"revision", claim->second.value}};
  std::string text = body.dump();
  text.back() = ',';
  text += R"("results":[)";
  EntryWriter entries{result, text};
  for (const TurbineResult& one : result.turbines) {
    if (&one != result.turbines.data()) text += ',';
    entries.write(one);
  }
  return std::move(text) + "]}";
}

std::optional<Result> result_from(std::string_view json) try {
  const OrderedJson body = OrderedJson::parse(json);
  Result result{.id = request_id_from(body.at("id").get<std::string>()).value_or(RequestId{}),
                .start = {body.value("start_cycle", std::uint64_t{0})}};
  for (const OrderedJson& entry : body.at("results")) {
    TurbineResult& one = result.turbines.emplace_back(from_entry(entry));
    one.is_far_behind = entry.value("late", false) && one.start < result.start;
  }
  return result;
} catch (const OrderedJson::exception&) {
  return std::nullopt;
}

std::string describe(const Result& result, std::size_t most_details) {
  std::map<std::pair<RequestOutcome, Reason>, std::size_t> counts;
  std::map<Reason, std::size_t> skipped;
  std::vector<std::string> details;
  for (const TurbineResult& one : result.turbines) {
    if (one.reason != Reason::none && !one.detail.empty() && details.size() < most_details) {
      details.push_back(
          fmt::format("turbine {} {}: {}", one.turbine, name_of(one.outcome), one.detail));
    } else if (one.is_skipped()) {
      ++skipped[one.reason];
    } else {
      ++counts[{one.outcome, one.reason}];
    }
  }
  std::vector<std::string> parts;
  for (const auto& [kind, count] : counts) {
    const auto [outcome, reason] = kind;
    parts.push_back(fmt::format("{} {}{}{}", count, name_of(outcome),
                                reason == Reason::none ? "" : ": ", explain(reason)));
  }
  parts.insert(parts.end(), details.begin(), details.end());
  for (const auto& [reason, count] : skipped) {
    const char* why =
        reason == Reason::other_cause ? "had no stop with that cause" : "needed no restart";
    parts.push_back(fmt::format("{} {}", count, why));
  }
  const auto late =
      std::ranges::count_if(result.turbines, std::bind_front(&Result::is_late, &result));
  if (late > 0) {
    parts.push_back(fmt::format("{} started later than cycle {}", late, result.start.value));
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

}  // namespace tidal::gateway
