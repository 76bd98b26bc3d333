// libc asks the kernel about the machine without the library's knowledge: qsort asks how much
// memory there is, for example. True answers would differ between replicas, and a refusal would
// stop a turbine. So every library is told of the same imaginary machine.
#pragma once

#include <ucontext.h>

#include <array>
#include <optional>
#include <string_view>

namespace tidal::law {

using Arguments = std::array<greg_t, 6>;

// It holds the law's input files.
inline constexpr std::string_view working_folder = "/tidal-law";

// Gives nothing for a system call that is no such question.
std::optional<greg_t> answer_about_the_machine(int call, const Arguments& arguments);

}  // namespace tidal::law
