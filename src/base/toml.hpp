// The one TOML reader, for configuration, keyring and inventory files. Every failure is an InputError
// of the form "FILE:LINE: KEY: problem and fix".
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/errors.hpp"

namespace syntick {

struct TomlLimits {
  size_t max_size = size_t{256} * 1024;
  bool contains_secrets = false;  // keeps the document's text out of error messages
};

// A table, array or scalar. The typed getters throw if the value has another type.
class TomlValue {
 public:
  enum class Type : uint8_t { kTable, kArray, kString, kInteger, kFloat, kBoolean, kDateTime };

  Type get_type() const { return type_; }
  // The key of this value, or of the array that holds it.
  const std::string& get_key() const { return key_; }

  // Without surrounding whitespace.
  const std::string& get_string() const;
  int64_t get_integer(int64_t minimum, int64_t maximum) const;
  // Any scalar as a flag would spell it.
  const std::string& get_scalar_text() const;
  const std::vector<TomlValue>& get_elements() const;

  // A table's members in file order.
  const std::vector<TomlValue>& get_members() const;
  const TomlValue* find_member(std::string_view key) const;
  const TomlValue& get_member(std::string_view key) const;
  void reject_unknown_keys(const std::vector<std::string_view>& known_keys) const;

  // Returns parse(get_string()), and adds this value's location to an InputError from `parse`.
  template <class Parser>
  auto parse_string(Parser&& parse) const {
    const std::string& text = get_string();
    try {
      return parse(text);
    } catch (const InputError& error) {
      throw_error(error.what());
    }
  }

  [[noreturn]] void throw_error(std::string_view problem) const;

 private:
  friend class TomlConverter;

  void require_type(Type type, std::string_view description) const;
  [[noreturn]] void throw_mismatch(std::string_view expected) const;

  Type type_ = Type::kTable;
  bool is_secret_ = false;
  std::string location_;
  std::string key_;
  std::string text_;
  std::vector<TomlValue> children_;
};

// Returns the root table. `source_name` is the file name or URL for error messages.
TomlValue parse_toml(std::string_view text, std::string_view source_name, const TomlLimits& limits = {});
TomlValue read_toml_file(const std::string& path, const TomlLimits& limits = {});

}  // namespace syntick
