#include "gateway/maintenance/candidate.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <cstdio>

namespace tidal::gateway {
namespace {

BuildFacts build_of(const std::filesystem::path& program) {
  const auto build = build_from(output_of(shell_quoted(program) + " --version").value_or(""));
  if (!build) {
    throw InputError(fmt::format(
        "{} does not tell its version; keep all of a build's programs together", program.string()));
  }
  return *build;
}

std::optional<std::string> difference(const BuildFacts& ours, const BuildFacts& theirs) {
  const auto differs = [&](std::string_view what, const auto& our, const auto& their) {
    return fmt::format("{} has {} {}, and {}, which runs now, has {}", ours.name, what, our,
                       theirs.name, their);
  };
  if (std::abs(ours.format - theirs.format) > 1) {
    return differs("format", ours.format, theirs.format) + "; go one format at a time";
  }
  return std::nullopt;
}

std::optional<std::string> objection_to_format(const BuildFacts& build, const Fleet& fleet) {
  const Formats speaks{build.format};
  for (const auto& [format, units] : fleet.formats) {
    if (format > speaks.newest) {
      return fmt::format(
          "{} units have been raised to format {}, which {} does not speak; the array can no "
          "longer be rolled back to it",
          units, format, build.name);
    }
    if (format < speaks.oldest()) {
      return fmt::format(
          "{} units are in format {}, which {} no longer speaks; first go to a build of format {}, "
          "and run `tidal raise-format`",
          units, format, build.name, format + 1);
    }
  }
  for (const Format format : fleet.turbine_formats) {
    if (std::abs(format - build.format) <= 1) continue;
    return fmt::format(
        "some turbines' interfaces have format {}, and could not talk to {}, which has {}; "
        "first give them format {}",
        format, build.name, build.format, speaks.oldest());
  }
  return std::nullopt;
}

}  // namespace

Candidate candidate_in(const std::filesystem::path& programs, Schedule schedule) {
  return {build_of(programs / "tidal-controller"), build_of(programs / "tidal-gateway"),
          std::move(schedule)};
}

std::optional<std::string> objection_to(const Candidate& candidate, const Fleet& fleet) {
  if (fleet.builds.empty()) return "no replica is whole, so there is nothing to compare it with";
  if (auto reason = objection_to_format(candidate.controller, fleet)) return reason;
  for (const BuildFacts& serving : fleet.builds) {
    if (auto reason = difference(candidate.controller, serving)) return reason;
  }
  for (const std::string& law : fleet.laws) {
    if (candidate.controller.laws.contains(law)) continue;
    return fmt::format(
        "{} lacks the control law {}, which is in service; keep that law in the build "
        "until no turbine runs it",
        candidate.controller.name, law);
  }
  if (auto reason = difference(candidate.gateway, fleet.gateway_build)) return reason;
  if (const std::string planned = text_of(candidate.schedule.fingerprint);
      planned != fleet.schedule) {
    return fmt::format(
        "from this config it plans schedule {}, and the array runs {}; only addresses may change "
        "while it runs",
        planned, fleet.schedule);
  }
  return std::nullopt;
}

std::string shell_quoted(const std::string& word) {
  return '\'' + boost::replace_all_copy(word, "'", R"('\'')") + '\'';
}

std::optional<std::string> output_of(const std::string& command) {
  // NOLINTNEXTLINE(cert-env33-c): engineers write these commands for a shell
  std::FILE* pipe = ::popen(command.c_str(), "re");
  if (pipe == nullptr) return std::nullopt;
  std::string output;
  for (int letter = 0; (letter = std::fgetc(pipe)) != EOF;) output += static_cast<char>(letter);
  return ::pclose(pipe) == 0 ? std::optional{output} : std::nullopt;
}

}  // namespace tidal::gateway
