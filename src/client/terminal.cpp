#include "client/terminal.hpp"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cctype>
#include <cstdio>
#include <mutex>

#include "client/maintenance.hpp"
#include "os/clocks.hpp"

namespace tidal {
namespace {

class ProgressLine {
 public:
  void show(std::string_view stage, double share, std::string_view detail) {
    if (!is_terminal_) return;
    const std::scoped_lock lock{mutex_};
    const TrueTime now = os::true_now();
    if (stage != stage_ || share < share_) {
      stage_ = stage;
      began_ = now;
    } else if (is_drawn_ && detail == detail_ && now < drawn_at_ + redraw_period) {
      return;
    }
    share_ = share;
    detail_ = detail;
    drawn_at_ = now;
    is_drawn_ = true;
    const std::string bar(static_cast<std::size_t>(share * bar_width), '#');
    const std::string line =
        fmt::format("[{:.<{}}] {:3.0f}% {}{}{}{}", bar, bar_width, share * 100, stage,
                    time_left(now - began_), detail.empty() ? "" : ": ", detail);
    // A line that wraps could not be erased.
    write(line.substr(0, columns() - 1));
  }

  void clear() {
    const std::scoped_lock lock{mutex_};
    if (std::exchange(is_drawn_, false)) write("");
  }

 private:
  static constexpr std::size_t bar_width = 20;
  static constexpr Duration redraw_period = 200ms;

  static void write(const std::string& line) {
    (void)std::fputs(("\r\033[K" + line).c_str(), stderr);
  }

  static std::size_t columns() {
    constexpr std::size_t usual = 80;
    winsize size{};
    return ::ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col : usual;
  }

  // Empty while it would be a wild guess.
  [[nodiscard]] std::string time_left(Duration spent) const {
    if (spent < 2s || share_ < 0.01) return "";
    const double left_s = in_s(spent) * (1 - share_) / share_;
    return left_s < 100 ? fmt::format(", {:.0f} s left", left_s)
                        : fmt::format(", {:.0f} min left", left_s / 60);
  }

  const bool is_terminal_ = ::isatty(STDERR_FILENO) == 1;
  std::mutex mutex_;
  std::string stage_;
  std::string detail_;
  double share_ = 0;
  TrueTime began_;
  TrueTime drawn_at_;
  bool is_drawn_ = false;
};

ProgressLine& progress_line() {
  static ProgressLine line;
  return line;
}

std::function<std::string(const std::string&)>& hint_completer() {
  static std::function<std::string(const std::string&)> complete;
  return complete;
}

}  // namespace

void show_progress(std::string_view stage, double share_done, std::string_view detail) {
  progress_line().show(stage, std::clamp(share_done, 0.0, 1.0), detail);
}

void clear_progress() { progress_line().clear(); }

std::string pasteable(std::string_view message) {
  constexpr std::string_view opening = "`tidal ";
  std::string text;
  for (;;) {
    const std::size_t start = message.find(opening);
    const std::size_t end = start == std::string::npos ? start : message.find('`', start + 1);
    if (end == std::string::npos) break;
    const std::string words{message.substr(0, end).substr(start + opening.size())};
    text += fmt::format("{}`{}`", message.substr(0, start), pasteable_command(words));
    message.remove_prefix(end + 1);
  }
  return text.append(message);
}

std::string pasteable_command(const std::string& words) {
  return hint_completer() ? hint_completer()(words) : "tidal " + words;
}

void complete_hints_with(std::function<std::string(const std::string& words)> complete) {
  hint_completer() = std::move(complete);
}

std::string shell_word(const std::string& word) {
  const bool is_plain = !word.empty() && std::ranges::all_of(word, [](unsigned char letter) {
    return std::isalnum(letter) != 0 ||
           std::string_view{"/._-:,+=@"}.find(static_cast<char>(letter)) != std::string::npos;
  });
  return is_plain ? word : gateway::shell_quoted(word);
}

}  // namespace tidal
