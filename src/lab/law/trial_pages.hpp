// A law's trial as a table for the terminal, and as a page of plots.
#pragma once

#include "lab/law/trial.hpp"

namespace tidal::lab {

std::string trial_table(const LawTrial& trial);
std::string trial_html(const LawTrial& trial);

}  // namespace tidal::lab
