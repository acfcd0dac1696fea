// Parsing of short values from flags and files.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace syntick {

inline constexpr std::string_view kByteOrderMark = "\ufeff";
inline constexpr std::string_view kNoBreakSpace = "\u00a0";  // common in text copied from a web page

std::string_view trim_whitespace(std::string_view text);

// For error messages that quote a file, which may be a keyring or a token given in the wrong place. Replaces
// each run of letters and digits that is longer than any word or address with "...".
std::string hide_secrets(std::string_view text);

// A decimal integer in [minimum, maximum]. Throws InputError.
int64_t parse_integer(std::string_view text, int64_t minimum, int64_t maximum);

// For an error about the unknown name `text`: suggests the closest of `names`, or lists them all.
std::string suggest_name(std::string_view text, const std::vector<std::string_view>& names);

}  // namespace syntick
