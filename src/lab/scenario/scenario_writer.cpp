// Writes every key that form.hpp lists, so that a later change of a default leaves the file's
// meaning alone.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "lab/scenario/form.hpp"
#include "lab/scenario/scenario_file.hpp"
#include "lab/scenario/verbs.hpp"

namespace tidal::lab {
namespace {

using Key = std::string_view;

class Writer {
 public:
  static void require(Key /*key*/) {}
  static bool present(Key /*key*/, const auto& value) { return value.has_value(); }

  void text(Key key, std::string_view value) { line(key, value); }
  void flag(Key key, bool value) { line(key, value); }
  void number(Key key, double value, auto... /*range*/) { line(key, value); }
  void whole(Key key, auto value, auto... /*range*/) {
    line(key, static_cast<std::int64_t>(value));
  }
  void verb(Key key, const Verb& value) { line(key, traits_of(value).name); }

  void span(Key key, Duration value, Duration unit, auto... /*range*/) {
    line(key, value / std::chrono::duration<double, std::nano>{unit});
  }

  void choice(Key key, auto value, const std::vector<std::string_view>& names) {
    line(key, names.at(static_cast<std::size_t>(value)));
  }

  void selectors(Key key, const std::vector<Selector>& value) {
    nlohmann::json texts;
    for (const Selector& selector : value) texts.push_back(to_string(selector));
    if (!texts.empty()) line(key, texts);
  }

  void heading(Key key) { toml_ += fmt::format("\n[{}]\n", key); }

  void section(Key key, auto& value) {
    heading(key);
    form::describe(*this, value);
  }

  [[nodiscard]] const std::string& toml() const { return toml_; }

 private:
  // JSON's strings, numbers and lists are TOML's too, and its numbers read back exactly.
  void line(Key key, const nlohmann::json& value) {
    toml_ += fmt::format("{} = {}\n", key, value.dump());
  }

  std::string toml_;
};

}  // namespace

std::string to_toml(const Scenario& scenario) {
  Scenario copy = scenario;  // a form may fill in what it is shown
  Writer writer;
  form::describe(writer, copy);
  for (ScenarioEvent& event : copy.events) writer.section("[event]", event);
  if (!copy.expectations.empty()) writer.heading("expect");
  for (const Expectation& expected : copy.expectations) {
    const std::string table =
        expected.horizon_cycles ? form::horizon_table(*expected.horizon_cycles) + '.' : "";
    writer.number(table + expected.figure, expected.at_most);
  }
  return writer.toml();
}

}  // namespace tidal::lab
