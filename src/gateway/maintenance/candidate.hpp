// A build that is meant to replace the one that runs. During an upgrade the two serve side by side,
// so it is judged before anything is stopped. core/wire/build.hpp has the rule.
#pragma once

#include <filesystem>

#include "gateway/json/hosts.hpp"

namespace tidal::gateway {

struct Candidate {
  BuildFacts controller;
  BuildFacts gateway;
  Schedule schedule;  // as this build plans it
};

// Asks the programs in a folder what they are. Throws InputError.
Candidate candidate_in(const std::filesystem::path& programs, Schedule schedule);

// Why it cannot serve beside what runs now, if there is a reason.
std::optional<std::string> objection_to(const Candidate& candidate, const Fleet& fleet);

std::string shell_quoted(const std::string& word);

// What a shell command prints, if it succeeds.
std::optional<std::string> output_of(const std::string& command);

}  // namespace tidal::gateway
