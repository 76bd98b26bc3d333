#include "apps/site/commented_config.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "core/base/errors.hpp"
#include "core/schedule/array_config.hpp"

namespace tidal {
namespace {

constexpr std::string_view example =
#include "array.toml.inc"
    ;

// Each begins and ends with a newline, so that every line of it follows one.
std::vector<std::string> paragraphs_of(std::string_view text) {
  std::vector<std::string> paragraphs;
  while (!text.empty()) {
    const std::size_t end = std::min(text.find("\n\n"), text.size() - 1);
    paragraphs.push_back(fmt::format("\n{}", text.substr(0, end + 1)));
    text.remove_prefix(std::min(end + 2, text.size()));
  }
  return paragraphs;
}

// Does nothing unless the paragraph has the key. A comment after the value keeps its column.
void set(std::string& paragraph, std::string_view key, const std::string& value) {
  const std::string lead = fmt::format("\n{} = ", key);
  const std::size_t line = paragraph.find(lead);
  if (line == std::string::npos) return;
  const std::size_t start = line + lead.size();
  const std::size_t end = paragraph.find_first_of("#\n", start);
  const std::size_t width = end - start;
  paragraph.replace(start, width,
                    paragraph[end] == '#' ? fmt::format("{:{}}", value + "  ", width) : value);
}

std::string in_quotes(std::string_view text) { return fmt::format("{:?}", text); }

std::string section_for(const std::string& machine, std::string section) {
  const std::size_t colon = machine.find(':');
  const std::string address = machine.substr(0, colon);
  if (!parse_ip(address)) {
    throw InputError(fmt::format("\"{}\" is not an IPv4 address: write it like 10.0.0.7", address));
  }
  set(section, "address", in_quotes(address));
  set(section, "http_address", in_quotes(address));
  set(section, "zone", in_quotes(colon == std::string::npos ? "" : machine.substr(colon + 1)));
  return section;
}

}  // namespace

std::string commented_config(const SiteSketch& sketch) {
  std::map<std::string, std::vector<std::string>> unwritten{
      {"[[host]]", sketch.hosts}, {"[[plant]]", sketch.plants}, {"[[gateway]]", sketch.gateways}};
  std::vector<std::string> spares = sketch.spares;
  std::string text;
  for (std::string paragraph : paragraphs_of(example)) {
    set(paragraph, "turbines", std::to_string(sketch.turbines));
    set(paragraph, "data", in_quotes(sketch.data));
    const std::size_t start = paragraph.find("\n[[");
    text += paragraph.substr(0, start);
    if (start == std::string::npos) continue;

    // The example's first section of each kind is the pattern for all, and its others are dropped.
    const std::string pattern = paragraph.substr(start);
    const std::string header = pattern.substr(1, pattern.find('\n', 1) - 1);
    for (const std::string& machine : std::exchange(unwritten[header], {})) {
      text += section_for(machine, pattern);
    }
    if (header != "[[host]]") continue;
    for (const std::string& machine : std::exchange(spares, {})) {
      text += section_for(machine, pattern) + "spare = true\n";
    }
  }
  return text.substr(1);
}

}  // namespace tidal
