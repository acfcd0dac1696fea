#include "base/toml.hpp"

#include <algorithm>

#include <fmt/core.h>

#include "base/file.hpp"
#include "base/text.hpp"

namespace syntick {

const std::string& TomlValue::get_string() const {
  require_type(Type::kString, "a string in double quotes");
  return text_;
}

int64_t TomlValue::get_integer(int64_t minimum, int64_t maximum) const {
  if (type_ == Type::kInteger) {
    const int64_t value = std::stoll(text_);
    if (value >= minimum && value <= maximum) return value;
  }
  throw_mismatch(fmt::format("an integer from {} to {}", minimum, maximum));
}

const std::string& TomlValue::get_scalar_text() const {
  if (type_ == Type::kTable || type_ == Type::kArray) throw_mismatch("a single value");
  return text_;
}

const std::vector<TomlValue>& TomlValue::get_elements() const {
  require_type(Type::kArray, "an array");
  return children_;
}

const std::vector<TomlValue>& TomlValue::get_members() const {
  require_type(Type::kTable, "a table");
  return children_;
}

const TomlValue* TomlValue::find_member(std::string_view key) const {
  const auto member = std::ranges::find(get_members(), key, &TomlValue::key_);
  return member == children_.end() ? nullptr : &*member;
}

const TomlValue& TomlValue::get_member(std::string_view key) const {
  const TomlValue* member = find_member(key);
  if (member == nullptr) throw_error(fmt::format("missing key {0}; add a line \"{0} = ...\"", key));
  return *member;
}

void TomlValue::reject_unknown_keys(const std::vector<std::string_view>& known_keys) const {
  for (const TomlValue& member : get_members()) {
    if (std::ranges::find(known_keys, member.key_) != known_keys.end()) continue;
    const std::string problem = "unknown key; " + suggest_name(member.key_, known_keys);
    // A misplaced secret can parse as a key.
    if (is_secret_) throw InputError(fmt::format("{}: {}", member.location_, problem));
    member.throw_error(problem);
  }
}

void TomlValue::throw_error(std::string_view problem) const {
  throw InputError(fmt::format("{}: {}{}{}", location_, key_, key_.empty() ? "" : ": ", problem));
}

void TomlValue::require_type(Type type, std::string_view description) const {
  if (type_ != type) throw_mismatch(description);
}

void TomlValue::throw_mismatch(std::string_view expected) const {
  if (type_ == Type::kTable) throw_error(fmt::format("expected {}, got a table", expected));
  if (type_ == Type::kArray) throw_error(fmt::format("expected {}, got an array", expected));
  if (is_secret_) throw_error(fmt::format("expected {}", expected));
  throw_error(
      fmt::format("expected {0}, got {2}{1}{2}", expected, text_, type_ == Type::kString ? "\"" : ""));
}

TomlValue read_toml_file(const std::string& path, const TomlLimits& limits) {
  return parse_toml(read_file(path, limits.max_size), path, limits);
}

}  // namespace syntick
