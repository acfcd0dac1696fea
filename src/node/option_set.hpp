// One declaration per option gives both the flag --some-name and the key some_name of --config FILE.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/text.hpp"
#include "packet/address.hpp"

namespace CLI {
class App;
}

namespace syntick {

class TomlValue;

struct Option {
  // Stores one value, or throws InputError. The loader adds the flag, or the file and line.
  using Parser = std::function<void(const std::string& text)>;

  std::string name;        // the flag without its leading dashes
  std::string value_name;  // for --help; empty for a boolean flag
  std::string help;
  Parser parse;
  std::string default_text{};  // for --help
  bool is_required = false;
  bool is_repeatable = false;  // the flag may repeat and the key may be an array
  bool is_hidden = false;      // from --help

  // Only for a reloadable option: resets its target to the default, and returns a function that undoes that.
  std::function<std::function<void()>()> reset_target{};

  // A reload may change `target`, which must have its default now. Only the main thread may read it.
  template <class Value>
  Option& set_reloadable(Value& target) {
    reset_target = [&target, initial = target] {
      return [&target, previous = std::exchange(target, initial)] { target = previous; };
    };
    return *this;
  }
  Option& set_required() {
    is_required = true;
    return *this;
  }
  Option& set_repeatable() {
    is_repeatable = true;
    return *this;
  }
};

// Targets must outlive the set. A target's initial value is the option's default.
class OptionSet {
 public:
  Option& add_option(std::string name, std::string value_name, std::string help, Option::Parser parse);
  Option& add_string(std::string name, const std::string& value_name, std::string help, std::string& target);
  Option& add_endpoint(std::string name, std::string help, Endpoint& target);
  Option& add_endpoint(std::string name, std::string help, std::optional<Endpoint>& target);
  Option& add_flag(std::string name, std::string help, bool& target);

  // An option of an earlier release. It only causes a warning, so that an upgraded daemon starts.
  void add_obsolete_option(const std::string& name, std::string reason);

  template <class Integer>
  Option& add_integer(std::string name, std::string help, Integer& target, int64_t minimum, int64_t maximum) {
    Option& option = add_option(std::move(name), "N", std::move(help), [=, &target](const std::string& text) {
      target = static_cast<Integer>(parse_integer(text, minimum, maximum));
    });
    option.default_text = std::to_string(target);
    return option;
  }

  // For rules that span options: `validate` runs after all are loaded, and throws InputError.
  void add_validator(std::function<void()> validate);

  // Adds every option's flag to `command`.
  void add_flags(CLI::App& command);

  // Stores the flags given on the command line and, for the other options, the keys of `config` (may be
  // null).
  void load(const TomlValue* config);
  void load_file(const std::string& path);

  // Reads the file of load_file again. If its values have changed, stores them and calls `apply`. Returns the
  // changed keys. If the file is invalid, changes an option that is not reloadable, or `apply` throws, every
  // target keeps its value and the exception propagates.
  std::vector<std::string> reload_file(const std::function<void()>& apply);

  bool has_key(std::string_view key) const;

 private:
  struct Entry {
    Option option;
    std::string key;
    std::vector<std::string> flag_values{};
    std::vector<std::string> config_values{};  // empty if a flag overrides the key
  };

  // For each entry, the values that `config` gives it.
  std::vector<std::vector<const TomlValue*>> find_config_values(const TomlValue* config) const;
  void run_validators(const TomlValue* config) const;

  std::string config_path_;
  std::deque<Entry> entries_;  // keeps references stable
  std::vector<std::function<void()>> validators_;
};

}  // namespace syntick
