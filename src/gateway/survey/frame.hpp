// One frame of the live stream: the whole array, in columns, which take a fifth of the bytes of
// /api/v1/status. As there, what is not current is left out, here as null.
#pragma once

#include <string>
#include <string_view>

#include "gateway/survey/survey.hpp"

namespace tidal::gateway {

std::string frame_json(const Survey& survey, std::string_view alarm_counts_json);

}  // namespace tidal::gateway
