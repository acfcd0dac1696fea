#include "node/option_set.hpp"

#include <algorithm>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "base/endpoint.hpp"
#include "base/toml.hpp"

namespace syntick {
namespace {

std::string to_key(std::string_view name) {
  std::string key(name);
  std::ranges::replace(key, '-', '_');
  return key;
}

void parse_flag_value(const Option& option, const std::string& text) {
  try {
    option.parse(std::string(trim_whitespace(text)));
  } catch (const InputError& error) {
    throw InputError(fmt::format("--{}: {}", option.name, error.what()));
  }
}

void parse_config_value(const Option& option, const TomlValue& value) {
  const std::string& text = value.get_scalar_text();
  try {
    option.parse(text);
  } catch (const InputError& error) {
    value.throw_error(error.what());
  }
}

}  // namespace

Option& OptionSet::add_option(std::string name, std::string value_name, std::string help,
                              Option::Parser parse) {
  std::string key = to_key(name);
  entries_.push_back(
      {{std::move(name), std::move(value_name), std::move(help), std::move(parse)}, std::move(key)});
  return entries_.back().option;
}

Option& OptionSet::add_string(std::string name, const std::string& value_name, std::string help,
                              std::string& target) {
  Option& option = add_option(
      std::move(name), value_name, std::move(help), [value_name, &target](const std::string& text) {
        if (text.empty()) throw InputError(fmt::format("expected {}, got an empty string", value_name));
        target = text;
      });
  option.default_text = target;
  return option;
}

Option& OptionSet::add_endpoint(std::string name, std::string help, Endpoint& target) {
  Option& option = add_option(std::move(name), "ADDR:PORT", std::move(help),
                              [&target](const std::string& text) { target = parse_endpoint(text); });
  if (target != Endpoint{}) option.default_text = format_endpoint(target);
  return option;
}

Option& OptionSet::add_endpoint(std::string name, std::string help, std::optional<Endpoint>& target) {
  return add_option(std::move(name), "ADDR:PORT", std::move(help),
                    [&target](const std::string& text) { target = parse_endpoint(text); });
}

Option& OptionSet::add_flag(std::string name, std::string help, bool& target) {
  return add_option(std::move(name), "", std::move(help), [&target](const std::string& text) {
    if (text != "true" && text != "false")
      throw InputError(fmt::format("expected true or false, got \"{}\"", text));
    target = text == "true";
  });
}

void OptionSet::add_validator(std::function<void()> validate) { validators_.push_back(std::move(validate)); }

void OptionSet::add_flags(CLI::App& command) {
  for (Entry& entry : entries_) {
    const Option& option = entry.option;
    const std::string flag = "--" + option.name;
    std::string help = option.help;
    if (option.is_required) help += " (required)";
    if (option.is_repeatable) help += " (repeatable)";
    if (!option.is_required && !option.default_text.empty())
      help += " (default: " + option.default_text + ")";

    CLI::Option* added = option.value_name.empty()
                             ? command.add_flag(flag, std::as_const(help))
                             : command.add_option(flag)->description(help)->type_name(option.value_name);
    added->multi_option_policy(option.is_repeatable ? CLI::MultiOptionPolicy::TakeAll
                                                    : CLI::MultiOptionPolicy::Throw);
    added->each([&entry](const std::string& text) { entry.flag_values.push_back(text); });
  }
}

void OptionSet::load(const TomlValue* config) {
  if (config != nullptr) {
    for (const TomlValue& member : config->get_members()) load_key(member);
  }
  for (const Entry& entry : entries_) {
    for (const std::string& text : entry.flag_values) parse_flag_value(entry.option, text);
  }
  for (const Entry& entry : entries_) {
    if (!entry.option.is_required || entry.is_in_config || !entry.flag_values.empty()) continue;
    const std::string problem =
        fmt::format("{0} is required; pass --{1} {2} or set {0} = \"{2}\" in the --config file", entry.key,
                    entry.option.name, entry.option.value_name);
    if (config != nullptr) config->throw_error(problem);
    throw InputError(problem);
  }
  try {
    for (const auto& validate : validators_) validate();
  } catch (const InputError& error) {
    if (config != nullptr) config->throw_error(error.what());
    throw;
  }
}

bool OptionSet::has_key(std::string_view key) const {
  return std::ranges::find(entries_, to_key(key), &Entry::key) != entries_.end();
}

void OptionSet::load_key(const TomlValue& value) {
  const auto entry = std::ranges::find(entries_, to_key(value.get_key()), &Entry::key);
  if (entry == entries_.end()) {
    if (value.get_type() == TomlValue::Type::kTable) {
      value.throw_error("unknown table; remove the header, because all keys are at the top level");
    }
    std::vector<std::string_view> keys;
    for (const Entry& known : entries_) keys.push_back(known.key);
    value.throw_error("unknown key; " + suggest_name(to_key(value.get_key()), keys));
  }
  if (std::exchange(entry->is_in_config, true)) {
    value.throw_error("set twice, with dashes and with underscores; remove one");
  }
  if (!entry->flag_values.empty()) return;

  if (!entry->option.is_repeatable || value.get_type() != TomlValue::Type::kArray) {
    parse_config_value(entry->option, value);
    return;
  }
  if (value.get_elements().empty()) value.throw_error("the array is empty; add a value or remove the key");
  for (const TomlValue& element : value.get_elements()) parse_config_value(entry->option, element);
}

}  // namespace syntick
