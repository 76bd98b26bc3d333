// What came of moving units to other hosts, another law or another format, in words and as JSON.
#pragma once

#include <string>

#include "gateway/core/reconfigurer.hpp"
#include "gateway/json/problem.hpp"

namespace tidal::gateway {

// All that differs between the answers for one kind of goal and another.
struct GoalWords {
  std::string reached;  // follows "30 of 30 turbines", like "run the law pi2"
  std::string not_ready = "its unit does not take the change; try again";
};

struct ReconfigurationAnswer {
  HttpStatus status = HttpStatus::ok;
  std::string detail;
  std::string json;
};

ReconfigurationAnswer answer_for(const ReconfigurationResult& result, const GoalWords& words);

// For a terminal: the answer's detail, and if there are several setbacks, a line for each cause.
std::string reconfiguration_page(std::string_view json);

}  // namespace tidal::gateway
