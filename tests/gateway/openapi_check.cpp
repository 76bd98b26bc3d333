#include "gateway/openapi_check.hpp"

#include <boost/algorithm/string/case_conv.hpp>
#include <fstream>
#include <nlohmann/json.hpp>
#include <set>

#include "gateway/http/call.hpp"

namespace tidal::gateway {
namespace {

using Json = nlohmann::json;
using Faults = std::vector<std::string>;

const Json& description() {
  static const Json reintegrated =
      Json::parse(std::ifstream{TIDAL_SOURCE_DIR "/spec/openapi.json"});
  return reintegrated;
}

const Json& resolved(const Json& node) {
  if (!node.contains("$ref")) return node;
  return description().at(Json::json_pointer{node["$ref"].get<std::string>().substr(1)});
}

const Json& list_in(const Json& schema, const char* keyword) {
  static const Json none;
  return schema.contains(keyword) ? schema[keyword] : none;
}

bool has_type(const Json& value, const Json& type) {
  if (type.is_array()) {
    return std::any_of(type.begin(), type.end(), [&](auto& one) { return has_type(value, one); });
  }
  return type == "integer" ? value.is_number_integer() : type == value.type_name();
}

void check(const Json& value, const Json& schema, const std::string& place, Faults& faults);

// The fields that the schema speaks of; none if it leaves them open.
std::set<std::string> check_part(const Json& value, const Json& given, const std::string& place,
                                 Faults& faults) {
  const Json& schema = resolved(given);
  if (schema.contains("type") && !has_type(value, schema["type"])) {
    faults.push_back(place + " is no " + schema["type"].dump());
    return {};
  }
  const Json& words = list_in(schema, "enum");
  if (!words.is_null() && std::find(words.begin(), words.end(), value) == words.end()) {
    faults.push_back(place + " may not be " + value.dump());
  }
  for (const Json& field : list_in(schema, "required")) {
    if (!value.contains(field)) faults.push_back(place + " lacks " + field.dump());
  }
  if (value.is_array() && schema.contains("items")) {
    for (const auto& item : value.items()) {
      check(item.value(), schema["items"], place + '/' + item.key(), faults);
    }
  }
  std::set<std::string> named;
  for (const auto& field : list_in(schema, "properties").items()) {
    named.insert(field.key());
    if (!value.contains(field.key())) continue;
    check(value[field.key()], field.value(), place + '/' + field.key(), faults);
  }
  for (const Json& part : list_in(schema, "allOf")) {
    named.merge(check_part(value, part, place, faults));
  }
  for (const char* keyword : {"anyOf", "oneOf"}) {
    const Json& choices = list_in(schema, keyword);
    const auto fits = [&](const Json& choice) {
      Faults of_choice;
      std::set<std::string> fields = check_part(value, choice, place, of_choice);
      if (of_choice.empty()) named.merge(fields);
      return of_choice.empty();
    };
    if (!choices.is_null() && std::none_of(choices.begin(), choices.end(), fits)) {
      faults.push_back(place + " fits none of its choices");
    }
  }
  return named;
}

void check(const Json& value, const Json& schema, const std::string& place, Faults& faults) {
  const std::set<std::string> named = check_part(value, schema, place, faults);
  if (!value.is_object() || named.empty()) return;
  for (const auto& field : value.items()) {
    if (!named.contains(field.key())) faults.push_back(place + '/' + field.key() + " is unknown");
  }
}

}  // namespace

Faults schema_violations(const std::string& method, const std::string& target, unsigned status,
                         const std::string& body) {
  const std::string action = boost::to_lower_copy(method);
  const Json* response = &description()["components"]["responses"]["Problem"];
  for (const auto& path : description()["paths"].items()) {
    if (!path.value().contains(action) || !match(path.key(), path_of(target))) continue;
    const Json& responses = path.value()[action]["responses"];
    const std::string code = std::to_string(status);
    response = &resolved(responses.at(responses.contains(code) ? code : "default"));
  }
  Faults faults;
  for (const auto& content : response->at("content").items()) {
    const bool is_event = content.key() == "text/event-stream" && !body.empty();
    if (!content.key().ends_with("json") && !is_event) continue;
    check(Json::parse(body), content.value().at("schema"), "", faults);
  }
  return faults;
}

}  // namespace tidal::gateway
