// The text format of Prometheus. Every name begins with tidal_, and no label needs escaping.
#pragma once

#include <fmt/format.h>

#include <string>

namespace tidal::gateway {

class Exposition {
 public:
  // Begins a metric. A name that ends in _total is a counter's.
  Exposition& metric(std::string_view name, std::string_view help,
                     std::string_view type = "gauge") {
    name_ = name;
    text_ += fmt::format("# HELP tidal_{0} {1}\n# TYPE tidal_{0} {2}\n", name, help,
                         name.ends_with("_total") ? "counter" : type);
    return *this;
  }

  // The unary plus makes a bool or a byte print as a number.
  void value(auto number) { line("", +number); }
  void value(std::string_view label, const auto& labelled, auto number) {
    line(fmt::format("{{{}=\"{}\"}}", label, labelled), +number);
  }

  // For a histogram's parts, whose names have endings.
  void line(std::string_view ending, auto number) {
    fmt::format_to(std::back_inserter(text_), "tidal_{}{} {}\n", name_, ending, number);
  }

  [[nodiscard]] std::string text() && { return std::move(text_); }

 private:
  std::string name_;
  std::string text_;
};

}  // namespace tidal::gateway
