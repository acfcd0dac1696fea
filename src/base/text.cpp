#include "base/text.hpp"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <numeric>
#include <utility>

#include <fmt/format.h>

#include "base/errors.hpp"

namespace syntick {
namespace {

constexpr size_t kMaxSuggestionDistance = 2;

size_t get_edit_distance(std::string_view left, std::string_view right) {
  std::vector<size_t> row(right.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char character : left) {
    size_t diagonal = row[0]++;
    for (size_t index = 1; index < row.size(); ++index) {
      const size_t substitution = diagonal + (character == right[index - 1] ? 0 : 1);
      diagonal = std::exchange(row[index], std::min({substitution, row[index] + 1, row[index - 1] + 1}));
    }
  }
  return row.back();
}

}  // namespace

std::string_view trim_whitespace(std::string_view text) {
  constexpr std::string_view kSpaces[] = {" ", "\t", "\r", "\n", kNoBreakSpace};
  for (size_t previous_size = 0; std::exchange(previous_size, text.size()) != text.size();) {
    for (const std::string_view space : kSpaces) {
      if (text.starts_with(space)) text.remove_prefix(space.size());
      if (text.ends_with(space)) text.remove_suffix(space.size());
    }
  }
  return text;
}

std::string hide_secrets(std::string_view text) {
  constexpr ptrdiff_t kMinSecretSize = 20;
  const auto is_alphanumeric = [](unsigned char character) { return std::isalnum(character) != 0; };
  std::string result;
  while (!text.empty()) {
    const ptrdiff_t size =
        std::max<ptrdiff_t>(std::ranges::find_if_not(text, is_alphanumeric) - text.begin(), 1);
    result += size >= kMinSecretSize ? "..." : text.substr(0, size);
    text.remove_prefix(size);
  }
  return result;
}

int64_t parse_integer(std::string_view text, int64_t minimum, int64_t maximum) {
  int64_t value = 0;
  const auto [position, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || position != text.end() || value < minimum || value > maximum) {
    throw InputError(fmt::format("expected an integer from {} to {}, got \"{}\"", minimum, maximum, text));
  }
  return value;
}

std::string suggest_name(std::string_view text, const std::vector<std::string_view>& names) {
  const auto get_distance = [&](std::string_view name) { return get_edit_distance(text, name); };
  const auto closest = std::ranges::min_element(names, {}, get_distance);
  if (closest != names.end() && get_distance(*closest) <= kMaxSuggestionDistance) {
    return fmt::format("did you mean {}?", *closest);
  }
  return fmt::format("expected one of: {}", fmt::join(names, ", "));
}

}  // namespace syntick
