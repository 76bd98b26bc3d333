// What a command tells the person who typed it, besides its result: how far it has come, and what
// to type next.
#pragma once

#include <functional>
#include <string>
#include <string_view>

namespace tidal {

// Redraws one line on standard error, with a bar and the time that the stage still needs. It prints
// nothing unless that is a terminal. Any thread may call it, and as often as it likes.
void show_progress(std::string_view stage, double share_done, std::string_view detail = "");

// Call this before printing anything else.
void clear_progress();

// Messages give a command in backticks, like `tidal restart --turbine 7`. As it stands, that may
// name a program that is not on the PATH, or go to another array. This returns the message with
// each command made to work where it is read. Do not give it text that a person wrote.
std::string pasteable(std::string_view message);

// One such command, from the words after "tidal", without backticks.
std::string pasteable_command(const std::string& words);

// Says how: `complete` takes the words after "tidal", and returns the entire command.
void complete_hints_with(std::function<std::string(const std::string& words)> complete);

// The word, in quotes if a shell would otherwise change it.
std::string shell_word(const std::string& word);

}  // namespace tidal
